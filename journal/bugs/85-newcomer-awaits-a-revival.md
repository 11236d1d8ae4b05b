# 85. The metadata group stops, though two of its three voters are running

**Status:** open.

## How it showed

In seed 90668 of the simulator, a member's disk was lost and replaced by a newcomer. Half a second later a second disk was lost, and the newcomer restarted. It never voted again, so the map could not be edited.

## Cause

By reading, [the fix of bug 5](05-old-copy-of-the-survivor.md). The newcomer's log had not yet committed its own promotion, and two of the three voters that it knew were destroyed. So it took the group to be in need of revival, and waited for the word of that very group.

## Fix

Not tried yet. It changes the recovery rule, so it must go through the model. The fix of bug 5 stays, since that bug lost data.

## Test

`a_restarted_newcomer_votes_in_a_metadata_group_that_has_a_majority`, which is expected to fail.

## Cost

None yet.
