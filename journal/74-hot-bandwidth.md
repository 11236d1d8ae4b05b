# Hot groups get what the machine can spare

**Status:** in use. The rules have been run in unit tests, and on a machine too crowded to show where they settle.

## The problem

Five hot groups must get 20,000 postings a second each, and one account 250,000. The limit was 25 MB/s, which is 13,000 each, or 130,000 for one group. [The governor](20-governor.md) could only lower it.
It had been chosen when a hot posting cost several times as much.

## Options

| Option | Why not, or why |
|---|---|
| A higher constant | The least share would rise with it, and slow hosts need that to be low. |
| No limit, and only the target of 7 ms | Five hot groups would spend all of the quiet requests' slack, and a wave would then begin with none. |
| **More in two stages** | See below. |

The controller's share now reaches 1.85, or 46 MB/s, by the rule that it had. Its floor is where it was. Moves and merges lose their own shares only once it is under 1.

Beyond that is a *surplus* (`governor/surplus.rs`). It grows only while hot groups book nine tenths of their time, no move is held back, and the store keeps up. It fades while it is unused.
Several groups get it only while quiet p99 is within a tenth of what it was before they were hot, since they can be spread over nodes. A lone group cannot be, so it gets it up to the target.
An operator's `--hot-bandwidth` stays a limit, as it was. The storm now offers 150,000 hot postings a second, so that its groups stay saturated. The probe of the machine's limit
still carries 60,000, or the aims that are multiples of that limit would have become easier.

## What else capped one account

With `--hot-bandwidth=1000`, and only 2,000 quiet writes a second beside it, one account was served 219,000 to 278,000 of 300,000 in each 2 s after the first. The machine's load was 34.

| Cap | By arithmetic | Cure |
|---|---|---|
| Eight entries of 64 KiB in flight | About 290,000 at a commit of 3 ms | Entries are twice as large while four are in flight. |
| A window of 1,792 requests | 300,000 at 6 ms in the node, where the median was 5 | Hot groups may hold what they get done in 16 ms, up to twice as much. A paced group's queue stays as short as it was. |
| The apply thread, which was 84% busy | 3.3 µs a posting, mostly cache misses in turn | The ledger's and the buffer's |

**Neither cure's gain was measured.** Runs with them served 74,000 and 224,000, and one between them without, 141,000, at loads of 41 to 48.
Larger entries were preferred to more of them, because several other bounds follow that eight.

None of the governor's older rules was removed, since no run could show that one is needless.
