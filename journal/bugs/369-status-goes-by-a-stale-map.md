# 369. `status` went by the map of a node that was cut off

**Status:** fixed. The test is `the_map_of_a_node_that_is_cut_off_decides_nothing`.

**Found by:** an independent test of the operator's tools.

## How it showed

After node 1 was cut off and replaced, 11 to 15 of 30 runs said that a third of the groups could not serve.

## Cause

The client took the quickest seed's map, and the command asked only the nodes in it.

## Fix

The client takes the newest of its seeds' maps. A command that decides by the map also asks every node in it for a newer one, so one stale address does no harm. One that follows a change believes no node whose map is older than that.

## Cost

These commands make one more call to each node. A node that hangs delays them by 250 ms, and an absent majority that hangs by 2 s.
