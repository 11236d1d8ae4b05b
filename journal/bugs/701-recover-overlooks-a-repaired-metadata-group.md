# 701. `cluster recover` did nothing for a metadata group whose repair its logs had not learnt of

**Status:** fixed.

**Found by:** the simulator, with seed 9400000029, when standing prepares changed its course.

## How it showed

Some time after a revival, two of the metadata group's three nodes restarted. The group never elected a leader again. Both nodes asked for `cluster recover`, which ended at once and changed nothing.

## Cause

Both replicas had stored a membership in which the survivor was the only voter. Such a replica stays silent until its map is known to be current, and only the metadata group or `cluster recover` can say that.
The command says it only if some node lists its metadata replica as in doubt. No node did, because the map had finished the repair, and listed no destroyed disk for the group.

## Fix

A node whose map is not known to be current also lists its metadata replica if that knows only a sole voter, or only members from before a leap.

## Test

`recover_calls_the_map_current_for_a_metadata_replica_from_before_a_leap` now also runs with no destroyed disk.

## Cost

None.
