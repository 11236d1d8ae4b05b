# 702. A retired node held up `cluster recover` for ever

**Status:** fixed before any release had it.

**Found by:** the simulator, with seed 490000074.

## How it showed

The metadata group had lost its majority just after a node had retired. `cluster recover` said that this node did not have the newest map, and never went on.

## Cause

Since [bug 500](500-retired-node-reads-the-map.md) was fixed, a retired node is given no later map. It runs on until the metadata group has its last word, and that group was waiting to be revived.
The command demanded the newest map of every node that answered.

## Fix

The command leaves out the answer of a disk that is behind, if the newest map has retired it and gives it no replica. It never needed an answer from such a disk.

## Test

`a_node_with_an_old_map_is_waited_for_unless_it_has_retired`.

## Cost

None.
