# 955. A new node with an old map started the cluster clock from the survivor's wrong clock

**Status:** fixed. It dated writes wrongly, and lost nothing.

**Found by:** the simulator's seed 263001880, which fails with "the ledger time of node 1 is further ahead than most clocks have been". It fails at 67720940 and at 38db32a7.

## Cause

After a forced recovery that left one node, that node's clock stood in for the metadata group's. Each node decides whose clocks count by its own stored map.

| Second | Event |
|---|---|
| 27.74 | The recovery ends. Nodes 3 and 4 start on empty disks, and store the map in which node 1 is the only node left. |
| 27.857 | Node 1 has the next map, which admits the new disks, so three clocks count. The others have not stored it. All three nodes crash, and node 1's clock steps 43 minutes ahead. |
| 27.88 | Node 1 starts. It hears one clock of three, and rightly waits. |
| 28.03 | Node 4 starts with the old map, by which node 1's clock alone counts. It starts the cluster clock from that, and node 1 takes it from node 4. |
| 47.58 | The write time is still within its hold-down of a minute. A request takes ledger time 43 minutes ahead. |

A print of each node's map and voters, at the moment when it got its clock, showed this.

## Effect

[Ledger time is ahead](../../docs/operating/troubleshoot.md#ledger-time-is-ahead) by the survivor's error, until the clocks catch up. The seed stops at that check, so it shows nothing about later events.

## Fix

[The number of voters no longer depends on who is there](../370-a-fixed-number-of-clocks.md). Lost nodes count as silent voters, by an old map as by a new one, so one clock never starts the cluster clock.

## Tests

`a_sole_survivor_that_has_restarted_serves_reads_and_takes_the_time_from_its_replacements` and its neighbour in `staged/clock_voters.rs`. The planted bug is `lost-clocks-do-not-count`.
Seed 263001880 passes. The oracle used to excuse a node for going by a sole survivor's clock, and no longer does.
