# 18. A removed replica served its data through `Archive.ReadGroups`

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

A node that came back, cut off, on a disk from before a removal gave out the removed copies. So did one that was paused and declared destroyed, or whose clone had confirmed the removal.

## Cause

The call believed the map on the node's own disk.

## Fix

The rule of [bug 15](15-condemned-copy-is-sent.md) shows a copy to a caller only if its replica has been vouched for, and hears a majority of its group. That covers digests too.
After a pause of over a second, the node shows nothing until it has had a second to find out who is still there.

An old disk is thus shut out for good. Data also needs the group's own word, which was added in the review below.

## Test

`a_removed_replica_shows_nothing_after_its_disk_has_gone_back`, `a_replica_that_hears_no_majority_shows_nothing`, `a_view_is_not_believed_during_a_pause_or_just_after_it`

## Cost

A replica that waits after a restart, or is in a minority, cannot be read. A backup then uses another.

## Review

**The fix had only narrowed the window.** A process that a wrong `cluster destroyed` or a clone has spoken for was shut out by its failure detector alone. With both other members paused, a replica still sent its data.
Now each group in a call is first confirmed (`node/membership.rs`): its leader answers a read, which takes a majority, and then says whether the replica is a member. A removal is acknowledged only after it is committed,
so no call that begins later gets data, whatever the clocks do. `a_replica_shows_nothing_from_the_moment_that_its_group_cannot_confirm_it` fails without that.
A digest, which holds no data, still rests on the failure detector, because the scrubber must wake no group.

It costs a second read for each group of a backup, export or listing, and a call to the other members if a follower sends it. On a crowded machine the noise hid that:
an export of 19,000 small groups took 10 to 36 s before, and 11 to 24 s after. A group that can answer no read sends no copy. `Admin.ReadMembership` is new.
