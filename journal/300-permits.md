# 300. Permits, in place of a fixed pace of elections

**Status:** in use, in `replica/permits.rs` and `control/reviews/sweep.rs`. [Failures at the peak](investigations/failures-at-the-peak.md) has the runs.

## The problem

A full node leads 80,000 groups. When it died, each that a client asked for elected a leader at once. The rest took time slots of 250 µs on each successor, and so 10 s in all.
`Now` waits for every one of them, and a payment to a group without a leader takes the slow way through the manager. After a restart of all nodes, the same slots took 20 s.

## The limit

Five nodes that lost one spent 8.5 core-seconds on it, by a profile on a crowded machine. That is 106 µs for each election, with the reviews, and is spread over many functions that mostly wait for memory.
Four successors with two cores to spare each thus need 1.1 s. An election takes three syncs and three round trips, so 20,000 a second on one node need only about 100 under way.
The 10 s were therefore all waiting.

## The options

| Option | Verdict |
|---|---|
| Shorter slots | Not built. A fixed pace that suits spare cores swamps starved ones, as [the handovers showed](103-rolling-restarts.md). |
| Shorter slots, and booking again while many are under way, as handovers did | Removed. Every waiting group wakes for its timer and goes to the back, which costs most when the node is shortest of time. |
| A counting semaphore whose waiters have no timers | Chosen. Permits come back only in turns, so whoever ends a batch hands them on. |
| A window that follows measured delay, as LEDBAT's does | Not built. Under a heavy load it would fall to its least, and every write to an idle group would go on waiting for an election. |
| No elections for idle groups, and another proof for `Now` | Rejected. A frozen leader's entry can commit later unless a newer term has one of its own. |
| The vote and the term's first entry in one round | Rejected. Among five voters a minority would hold an entry of the new term, and could win with a log that lacks committed ones. |
| No pre-vote for the first in line | Not built. By count it saves two turns of 14, and lets a member that lags raise the term. |

The window is Little's law for a pace of 40,000 a second, with the measured sync and round trip. That is about 300 in one place, and 4,000 across 30 ms. Handovers keep their slots, since clients
should not notice them, but their bound now counts round trips too. Catching up has a semaphore for each follower's node.

## The changes

| Change | What it gains by itself |
|---|---|
| Permits for elections | The pace. Slots alone held 80,000 groups to 5 s on four successors, and to 10 s on two. This is calculated. |
| The groups that a node may inherit are reviewed first, at 200,000 a second | The routine sweep reads up to 240,000 groups at 50,000 a second, so the last election could not begin before 4.8 s. This is calculated too. |
| Both | From 12.6 s to 2.1 on a crowded machine, and under 1 s on a quiet one. They were not timed apart. |
| A new leader's first append takes along what a client is waiting for | One round of four, for a write that needs an election. It is counted, and was not timed. |

## What went wrong

- **After a restart on a crowded machine, one node of three elected only 200 a second for 15 s.** My first guess was a permit that is held for 20 s, by a group that had queued while the first in line
  was briefly absent. That fault was real, and only the first in line now takes a permit. But the stalls remained, and reading the scheduler then found [groups that waited behind reviews](bugs/822-requests-wait-behind-reviews.md).
- The simulator has too few groups to fill a window. So one seed in five has a single permit of each kind, and every seed demands that none is out or owed once the cluster is idle.

## What is left

- A node that returns raises quiet p99 to between 20 and 40 ms for about 7 s, while it loads its replicas and catches up. Keeping a short absence's entries in the leaders' memory was tried: up to 4 KiB for each group.
  In one run of each, the four windows after the two returns had p99s of 49, 29, 28 and 15 ms with it, and of 28, 21, 35 and 25 without. That is no clear gain, so it was not kept.
  The change was one arm of `Laggard::is_worth_retaining_for`: `Wait::Return => !has_spool && retained <= 4096 && budget.may_retain_asleep()`.
- Each change of a neighbour's state still reviews every group that is shared with it, and each leader then sends two notices.
