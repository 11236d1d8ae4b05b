# 221. After two failed mounts, moves can crawl behind copies that lag

**Status:** open. The moves are slow and not stuck. No data is lost, and no answer is wrong.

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

By reading, that voter needs a snapshot too, which queues behind other moves. With two such nodes, the lanes to each wait for copies on the other. Each wait times out, so the queues do drain.
The logs fit that: snapshots that need no comparison came in bursts, as the count of recovering replicas fell.

Some of those 5.5 s are spent on orders that then fail with "the receiver is away", since `check_sender` comes only after the comparison.

Meanwhile the groups serve, but are short of a copy.

## What is left to try

No fix has been built. It was traced too late for one to be tested and reviewed.

- Give snapshots for voters lanes of their own, as urgent ones have.
- Let a move give up its lane while the copy that it is to be compared with awaits a snapshot.
- Drop an order whose receiver is away before comparing. That alone would only shorten the crawl.

## Test

`known-issues/moves_wait_for_laggards.py` runs `--seed 3301 --faults two-failed-mounts --groups 6000` on three crowded cores. It depends on timing, so it is `intermittent`.
It goes by chaos's verdict, and so cannot tell this cause from plain slowness.

All of these ran on d74bfbd6, at a load of 130 to 550:

| Staging | Result |
|---|---|
| That test | It failed in two runs of three: after 83 s with 541 groups moving, and after 167 s with 569. The third passed. |
| The same with 3,000 groups | It failed in three runs of five, each time after about 80 s, with 117, 11 and 1 groups moving. The other two passed. Most figures above are from these. |
| The same with 1,000 groups, on 3 to 8 cores, some of them crowded | Of eight runs one failed so, with 83 groups. In one a node did not answer, and six passed. |
| With 2,000 groups on crowded cores, and with 4,000 on uncrowded ones | Both passed. The first crawled for a while. |
| Four nodes, with `power-cut-all` too, on all cores | Passed. About 1,000 moves took half a minute. |
| The failed run's own disks, under load, with two failed mounts and then every node killed | The moves ended in 33 s, once both interim disks were declared destroyed, as `status` asked. In a try without that, 86 groups went on waiting for those disks. |
| 1,000 groups, with next to no share of two or three cores | All four runs failed before the fault, since a node did not answer. That is starvation, and not this bug. |
