# 114. One lost disk stops the metadata group, just after it has promoted a newcomer without a copy

**Status:** open.

## How it showed

In seed 252970 of the simulator, at commit 55cf1d6, a member of the metadata group was cut off, and a restarted newcomer that waited for its answer was given its vote. A moment later, before the newcomer had its snapshot, the leader's disk was wiped.
The third member had the whole log, but the map could never be edited again. No data was lost. `cluster recover` does not help, since it counts the newcomer towards a majority, and never ends.

## Cause

It is the cost of [the fix of bug 52](52-silent-metadata-newcomer.md). The newcomer may speak only once the map has dropped the absent voter, so it is a voter before it has a copy. A replica without a copy casts no vote, and only a leader can send it one.

## Fix

None yet. A replica that has its floors could vote without a copy, but it has nowhere to store that vote, and the rule would have to go through the model. Or `recover` could count no replica that has no copy.
In the simulator, declaring the newcomer's disk destroyed as well, and then giving `recover`, brought the group back in eight runs of eight. That gives up the other copies on that disk.

## Test

`the_metadata_group_survives_one_loss_just_after_it_has_promoted_a_silent_newcomer` is staged, and expected to fail.

## Cost

None yet.
