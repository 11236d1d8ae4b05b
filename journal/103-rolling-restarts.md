# Rolling restarts

**Status:** in use, in `health/survey.rs`, `replica/budget.rs` and `cli/cluster/safe_to_stop.rs`. With [catching up in bulk](133-catching-up-in-bulk.md), on a quiet machine, a node took 9.4 to 10.9 s.

## The problem

On six nodes of 240,000 replicas, a node took 31 s from SIGTERM until `cluster wait` returned. That is 9 hours for 1,000 nodes, and any dead node blocked every restart. The aim is 10 s.

All figures here are from a 32-core machine with two to five times as much work as cores, in single runs. They show where the time goes, and say little about latency.

## The roofline

A handover takes about 100 µs of CPU over its three nodes, and a review 8 µs. So a restart needs about 16 core-seconds for its 160,000 handovers, over five nodes. Loading 240,000 replicas takes 2 s, and `cluster wait` wants 3 s of calm.
With a stop of 3 s, that makes 8 s. The rest was waiting.

| Cause | Change | By itself |
|---|---|---|
| One look always catches some group that is changing hands, so `cluster wait` ended only once all were handed back. | It joins each look with the one before. | From 31 s to 15.6 and 18.5 |
| A leader says that it leads when its follower's node appears, and again 3 s after that has loaded. The first notice found the replica silent, and was dropped. | A silent replica notes who leads. Reviews go at 50,000 a second, not 25,000. | With no load, from the start until `cluster wait` returned: 9.6 s to 6.4 |
| A stop handed over 20,000 groups a second. | 28,000 | From 4.3 s to 3.5 for 80,000 |
| A group that was booked to be handed back kept that late slot when its node began to stop. | It books again. | Not measured |
| Each peer handed back 1,250 a second, and caught up 3,300. | 3,300 and 6,700 | From 1% of the leaderships to 95%: 16 s to 5 |

## Joining looks

An earlier look must not hide what has gone wrong since. So it vouches for no group that has had a *setback*: a replica that took part does so no longer, or the same node leads in both looks and is now short of a copy (`health/setbacks.rs`).
The first form only asked that the same nodes answered. A node that was cut off from its peers between two looks would have passed.

## Which nodes may stop

| Option | Why not, or why |
|---|---|
| Go by the map, and by which nodes are up | It misses a copy that lags, and a replica that may not speak. |
| Demand three sound copies of each group that they hold | It refuses the zone of a dead node, and the restart of a sick one. |
| Demand only that a majority is left | With one of the metadata group's five dead, the restarted member would wait for it. |
| **Each leader judges its group without those nodes, and its other followers bear that out** | It uses the group's real membership, joint consensus included. |

The simulator asks that of a changing set of nodes four times a second, in every seed. A group that is said to do without them must have its committed entries on two others.

## What failed

- **Faster reviews alone gained nothing.** At 75,000 a second `cluster wait` took 10.4 s, against 9.5. They only reached the silent replicas sooner.
- **A review when the restarted node stops awaiting its peers** came too early for 70,000 of 240,000 groups, since it was still loading its own.
- **A faster fixed pace missed writes on starved cores:** 613 in one run of six restarts, nearly all in one stop. So a node now has only so many handovers under way: what its pace begins in 8 ms and two syncs, or in 30 ms when it should not lead. A slow successor then slows the pace by itself. The next run, on a machine as crowded, missed none.
  Catching up has no such limit. The governor was not used for this, since it is the successor that suffers, and the giver that sets the pace.

## What is left

**The aim has not been shown.** Six restarts took 15.1 and 16.5 s each on average in the two runs above, and 10.1 s at best. The best parts add up to about 9 s. With six times as much work as cores, restarts took 40 s and more, and many writes were missed.

The slow ones wait for catching up. Each group that was written meanwhile needs a transfer from the spool, on threads of low priority, and starved nodes managed a few hundred a second. The slots of 6,700 a second are not the limit then.
A leader could keep a short absence's few megabytes in memory instead, and need no transfer. That was not built: many tests rely on a member that was away needing the spool or a snapshot, and would silently stage less.
