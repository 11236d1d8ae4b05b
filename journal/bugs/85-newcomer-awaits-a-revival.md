# 85. The metadata group stops, though two of its three voters are running

**Status:** fixed.

**Found by:** the simulator.

## How it showed

In seed 90668 of the simulator, a member's disk was lost and replaced by a newcomer. Half a second later a second disk was lost, and the newcomer restarted. It never voted again, so the map could not be edited.

## Cause

[The fix of bug 5](05-old-copy-of-the-survivor.md) let a metadata replica's own log decide whether the group may have been revived. The newcomer's log had not yet committed its own promotion, and two of the three voters that it knew were destroyed.
So it waited for the word of the very group that needed its vote.

## Fix

The metadata group is revived only after every living node has stored a leap, and an answer counts only once its sender's map has arrived. So one answer from another living member, with no leap since the replica's last committed membership, shows that there has been no revival.
The ordinary rule then applies. A sole voter, and a replica that nobody has answered, wait as before.

## Test

`a_restarted_newcomer_votes_in_a_metadata_group_that_has_a_majority` is staged, and fails without the fix. The seed passed with it, and so did the tests of bug 5.
[The model](../checks/recovery-model.md#the-metadata-groups-own-clause) strands the group under the old clause, and holds under the new. It also found [bug 87](87-old-copy-and-a-laggard.md).

## Cost

None.

## Review

A second reader saw the test fail without the fix, and reran the nine reproductions of bugs 4 to 10 once each, which held. So did every search of the model, and each control failed.
In 400 stagings on three to five nodes, the metadata group lost most of its members once or twice, often with a survivor that lagged. A survivor's copy from before, during or after either revival was then put back, with a random part of the cluster in reach.
None spoke on a map from before the last leap, and every cluster recovered. Two old copies at once were not staged: like a destroyed disk beside an old copy, they cannot know of a revival while they reach only each other.
