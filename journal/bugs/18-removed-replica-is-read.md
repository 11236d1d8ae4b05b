# 18. A removed replica served its data through `Archive.ReadGroups`

**Status:** fixed.

## How it showed

A node that came back, cut off, on a disk from before a removal gave out the removed copies. So did one that was paused and declared destroyed, or whose clone had confirmed the removal.

## Cause

The call believed the map on the node's own disk.

## Fix

The rule of [bug 15](15-condemned-copy-is-sent.md) shows a copy to a caller only if its replica has been vouched for, and hears a majority of its group. That covers digests too.
After a pause of over a second, the node shows nothing until it has had a second to find out who is still there.

An old disk is thus shut out for good. A process that a wrong `cluster destroyed` or a clone has spoken for is shut out by its failure detector, within about half a second of losing touch.

## Test

`a_removed_replica_shows_nothing_after_its_disk_has_gone_back`, `a_replica_that_hears_no_majority_shows_nothing`, `a_view_is_not_believed_during_a_pause_or_just_after_it`

## Cost

A replica that waits after a restart, or is in a minority, cannot be read. A backup then uses another.
