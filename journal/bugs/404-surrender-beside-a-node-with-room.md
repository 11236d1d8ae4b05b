# 404. A full node deleted its copy though another node could have taken the group

**Status:** fixed, from cluster version 10. The tests are `no_copy_is_surrendered_while_another_node_can_take_its_group` and `a_replica_without_room_is_evicted_only_while_that_can_succeed`.

**Found by:** the developer of the fix for [bug 47](47-full-node-returns.md), who recorded it as a cost.

## How it showed

From a surrender until its snapshot has arrived, the group has two copies. With both of those destroyed just then, `cluster recover` had nothing to revive it from.

## Cause

The node looked only at its own disk, and at the two other copies.

## Fix

It first asks the planner to move the group off it (`Command::Evict`), and keeps its copy until that is done. It surrenders only if no node has room, or the move is stuck.

That last case cannot be closed. The disk holds either the old copy or the new one, and nothing in between is a copy. To keep the old one for ever is bug 47: the group refuses new data, and no delete can free the disk.
The old copy lacks acknowledged writes anyway, so those are lost with two disks whether or not it is kept.

## Cost

One new command, which waits for cluster version 10. Such a move happens even while the rebalancer is paused, and may put two replicas in one zone until there is room.
In a cluster of four or more, a node that cannot reach the metadata group's leader keeps its copy and stays full meanwhile.
