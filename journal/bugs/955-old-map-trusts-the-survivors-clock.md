# 955. A new node with an old map started the cluster clock from the survivor's wrong clock

**Status:** open. The fault is the product's. It dates writes wrongly, and loses nothing.

**Found by:** the simulator's seed 263001880, which fails with "the ledger time of node 1 is further ahead than most clocks have been". It fails at 67720940 and at 38db32a7.

## Cause

After a forced recovery that leaves one node, that node's clock [stands in](../../docs/internals/time.md) for the metadata group's. Each node decides whose clocks count by its own stored map.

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

## Why it is not fixed

A node could refuse to read a sole stand-in's clock unless it is that stand-in. That was not tried. It would close only the moment between the admission of new disks and their storing that map.
Had the crash come just before the admission, node 1 would have started from its own wrong clock by design, with the same effect.

## Test

None is pinned. `simulate --replay 263001880` shows it at those commits.
