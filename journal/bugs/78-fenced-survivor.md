# 78. A fenced survivor could never be read, once the metadata group had no copy left

**Status:** fixed.

**Found by:** the second reader of bugs 4 to 10.

## How it showed

One of five nodes was cut off, and fenced. Then the three disks that kept the metadata group were lost. `recover` said that the groups were revived, but only 61 of 200 answered, though about 180 had a copy.

## Cause

Only the metadata group lifts a fence, and there was none to revive.

## Fix

If the metadata group has no copy, [the leap](../32-forced-recovery.md) lifts the fences of the nodes' current disks. Each of those has just answered the command, and has the agreed map.
A sole voter's reads have the metadata group as their witness, which would have shut out every revived group here. They do without it once the map says that all its disks are destroyed.
So that leap also drops the metadata group's newcomers, which will never get a copy.

## Test

`a_fenced_survivor_can_be_read_though_the_metadata_group_is_beyond_help`. The model does not cover it.

## Cost

None. Such a cluster still repairs nothing, so its data must go to a new one.
