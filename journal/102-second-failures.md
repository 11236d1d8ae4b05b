# A second failure, while the first node catches up

**Status:** in use. **The target has not been shown:** no run had a quiet machine, and none at full size ended. [Catching up in bulk](133-catching-up-in-bulk.md) has later changes and runs.

## The problem

A node or a zone is killed at the full rate, beside hot groups, and returns. Another fails soon after. No request should miss a deadline of 2 s, and p99 should be under 10 ms within 10 s of each event.
`node-failures` and `zone-failures` stage that, with 15 s away and 13 s between the return and the next failure.

At a quarter of the size, the first failure cost no deadline. The second cost a fifth of all quiet writes theirs, for 14 s, until that node was back.

## The cause

The first node still lacked entries of thousands of groups, which now had no majority. [A group that waits goes first](36-urgent-snapshots.md), so all of them did, in one queue, and a request waited behind every idle group.

## Changes

| Change | Why | Measured by itself |
|---|---|---|
| Spooled entries are urgent only once a client waits, or the group is hot | The urgent queue then holds only what is asked for | See below, with the next |
| A transfer of entries makes room for its urgent successor, as a snapshot does | A hot group's went on at 28 MB/s while the group stood still | No |
| A group's entries are read in batches of 64 KiB, and written with their opening and end | Each missed write cost a hand-off of the thread's tasks, and a packet | No |
| The first 32 KiB of a transfer overtake larger ones, within the same bandwidth | Each quiet entry waited 2.3 ms for a chunk of every hot group | No |
| Clients [pass over a node that is settling](101-limping-nodes.md#clients) | They asked it once for each group, while it was busiest | No |

These are single runs of `node-failures --scale 0.25`, on 32 cores that others kept busy. They differ in too much to give a ratio. From the second on they also have [the faster pace](103-rolling-restarts.md).

| Build | Data | Load average | The machine's limit, ms | Deadlines missed at the second failure |
|---|---|---|---|---|
| The last change only | In memory | About 110 | 7.6 | About 28,000 |
| And the first two | In memory | 66 at its end | 6.3 | None. The slowest took 1.8 s |
| The same | On a shared disk | About 100 | 12.8 | **Over 20,000** |
| All five | On a shared disk | About 110 | 15.5 | **Over 30,000** |
| All five | In memory | 69 to 256 | 2.7 | **3,521 quiet and 1,927 hot,** nearly all within 6 s |

On the shared disk, p99 was 397 and 52 ms before any fault. In the last run it was 9.6 ms before, and 30, 36, 811 and 44 ms from 10 s after each event. The first node led 91% of its groups a minute after its return.

`zone-failures --scale 0.2`, with all five and a load average of 70 to 97, missed no deadline. Its p99 was 9.3 ms before, and then 9.5, 28, 26 and 14 ms. The first zone's leaders were back after about 30 s.

## What is left

- Urgent transfers run on the snapshot threads, which get a sixth as much of a shared core. That is the likely cause of the last three rows. Threads of the usual priority were not tried.
- A node settles until its hot groups have caught up too, at 28 MB/s. After 15 s of 125,000 hot writes a second that takes over 20 s, by arithmetic, so its leaders cannot be back in 10 s.
  If another member fails meanwhile, a hot group stands still until the rest has arrived.
- A new leader probes before it sends, so each group passes through the queue twice.
