# 221. After two failed mounts, moves can crawl behind copies that lag

**Status:** fixed by [proved copies](../49-copies.md), since a move compares nothing. `moves_wait_for_laggards.py` then passed in three runs of three, at a load of 90 to 170.
On 79fb89a9 it failed in its one run just afterwards, with 1,040 groups moving, at a load of up to 210. The test is `a_voter_gets_its_snapshot_and_no_move_waits_for_a_copy_that_lags`.

The rest is as it was written for version 0.2, when its status was: fixed in part. Moves no longer queue in front of the snapshots that they wait for. But a move still holds its lane while it waits, and on starved cores thousands of them [still outlast the limit of `quillmark chaos`](#what-remains). No data is lost, and no answer is wrong.

**Found by:** `quillmark chaos --seed 3301 --duration 30m` on d74bfbd6, at a load of about 550 on 32 cores.

## How it shows

The run failed after 1,314 s, with "node 3 sees 142 groups moving". Two of its four nodes had had a failed mount 80 s before, and then every node had lost power.

- The cluster answered 2,500 requests a second throughout the minute that it was given, and no disk had to be declared destroyed.
- A move of 18 groups was asked for at 1,232 s. Ten ended at 1,274 s, and the other eight at 1,317 s, just after the load did.
- The nodes were killed about 20 s after the failure. Started again from their disks, they had no group moving at their first answer.

Its logs do not time the snapshots, so **that it had the cause below is likely, and not proved.**

Staged again on the same build, the count fell fast, and then in some runs by only three in 5 s: 126, 123, 120, 117. Meanwhile the nodes were healthy, their workers were 2 to 5% busy,
and quiet p99 was 12 to 22 ms. One run crawled so after its load had ended. So a shortage of CPU is not the whole cause, though it makes this likelier.

## Cause

Before a move's snapshot is sent, the leader's copy is compared with another (`scrub/spread.rs`). That happens in one of the three lanes to the receiver (`snapshots/outbox.rs`).
A copy that lags is waited for until it has stood still for 5 s (`STANDSTILL`).

In the crawl nearly every comparison took 5.5 s, where most others took 20 to 700 ms. Three lanes then pass 0.55 groups a second. In the slow groups that were looked at,
the voter on a node that had returned stood at index 1 to 3, and the leader at 7 to 17.

That voter needs a snapshot too, which queued behind other moves. With two such nodes, the lanes to each waited for copies on the other, until each wait timed out.
And an order whose receiver had gone, as an interim disk has, was compared first and dropped only then.

A build that logged the queues showed both. In one run, 52 readings took over 3 s, and in every one the copy that was awaited had its own snapshot in a queue. In 37 the receiver was away.

Meanwhile the groups serve, but are short of a copy.

## Fix

- A voter's snapshot overtakes the moves that wait for the same node (`snapshots/outbox.rs`). One lane still goes by the order of arrival, so that snapshots which keep failing cannot stop the moves. A move overtakes nothing.
- An order whose receiver is away is dropped before its comparison (`snapshots/send.rs`).

What is compared, and for how long a copy is waited for, are as before. The options that lost, by reading:

- **Lanes of their own for voters.** Twice as many comparisons at once would displace each other's appointments, of which a node keeps 16, and [their snapshots would go unchecked](98-laggard-gets-a-damaged-copy.md#cost).
- **A move that gives up its lane until the voter has its snapshot.** A voter that can never take one would stop that move for good.

## Test

`a_voter_gets_its_snapshot_before_the_moves_that_were_ordered_earlier` and `no_comparison_begins_for_a_receiver_that_is_away`, in `black_box/lanes.rs`. Both fail without the fix.
They hold a copy still by stalling its store, and judge by the order of events. The rule for the lanes also has two tests in `outbox.rs`.

With the fix, `quillmark chaos --seed 3301 --duration 30m` passed in its only run, with 242 faults, six of them `two-failed-mounts`, and 1,491,031 acknowledged writes.
The load was 60 to 250, and not 550, so that does not show that the fix is what cured it.

## Cost

While voters' snapshots wait for a node, the moves to it have one lane of three. That includes repairs. No format or protocol changed.

## What remains

`known-issues/moves_wait_for_laggards.py` runs `--seed 3301 --faults two-failed-mounts --groups 6000` on three crowded cores, and **still fails.** It left no fewer groups moving than before. It goes by chaos's verdict, and so cannot tell this cause from plain slowness.
These ran on 401f03b1 and with the fix, at a load of 75 to 250. The comparisons were counted where they had been logged. The third run before it had the logging of the queues.

| Groups | Build | Groups still moving at the limit | Comparisons of over 5 s |
|---|---|---|---|
| 6,000 | Before | 1,183, 391 and 999 | 56 in the last run |
| 6,000 | After | 1,298 and 1,704 | 1 and 101 |
| 3,000 | Before | 113 and 321 | 0 and 87 |
| 3,000 | After | None, as it passed, and 265 | 3 in the last run |

Of some thousands of snapshots in each logged run, 8, 0 and 12 could not be compared before the fix, and 1, 5 and 0 with it.

In the runs that failed with the fix, snapshots went to the returned nodes at a steady rate until the limit. But a comparison took 0.2 to 0.5 s on average, where one in `lanes.rs`'s small cluster takes some milliseconds,
and there were thousands to make. Its threads have a low priority by design. That was left.

**A move still waits 5 s in its lane** for a voter whose snapshot is far back among those of other voters. That fits the 101 slow comparisons above. Those snapshots no longer wait in turn for the moves, but the moves crawl until they are through.
It also waits for a copy that stands still for another reason. And a learner that becomes a voter while its order waits keeps its place among the moves.

A build in which a comparison put the awaited voter's snapshot first had one slow comparison in its only run, and still failed, with 1,351 groups moving. It was not kept.
It has two comparisons of one group run at once. By reading, in a busy group each can then displace the other's appointment, and a snapshot would go unchecked.

## Before the fix

All of these ran on d74bfbd6, at a load of 130 to 550:

| Staging | Result |
|---|---|
| That script | It failed in two runs of three: after 83 s with 541 groups moving, and after 167 s with 569. The third passed. |
| The same with 3,000 groups | It failed in three runs of five, each time after about 80 s, with 117, 11 and 1 groups moving. The other two passed. Most figures above are from these. |
| The same with 1,000 groups, on 3 to 8 cores, some of them crowded | Of eight runs one failed so, with 83 groups. In one a node did not answer, and six passed. |
| With 2,000 groups on crowded cores, and with 4,000 on uncrowded ones | Both passed. The first crawled for a while. |
| Four nodes, with `power-cut-all` too, on all cores | Passed. About 1,000 moves took half a minute. |
| The failed run's own disks, under load, with two failed mounts and then every node killed | The moves ended in 33 s, once both interim disks were declared destroyed, as `status` asked. In a try without that, 86 groups went on waiting for those disks. |
| 1,000 groups, with next to no share of two or three cores | All four runs failed before the fault, since a node did not answer. That is starvation, and not this bug. |

## Review

A tester who did not write the fix found no fault in it, by reading or on real processes.

- Five nodes with 300 groups and no spool were under load. Eight times, up to 40 moves were asked for, and their receiver was paused or killed for 4 s, every other time together with another node.
  That was run twice, once with two of the nodes on 401f03b1. Each run compared over 3,000 snapshots, and dropped 14 or 51 orders for an absent receiver, so those do not spin.
  `cluster wait` then took 3 s, and over 28,000 acknowledged writes were all read back. There was no dispute, and no copy stayed shelved.
- `quillmark chaos --seed 22101` passed, with 300 groups for 100 s. Its faults were kills, pauses, wipes, long absences, two failed mounts, and nodes that were added and retired.

Starved cores were not tried, so this says nothing of [what remains](#what-remains).
