# 114. One lost disk stops the metadata group, just after it has promoted a newcomer without a copy

**Status:** fixed.

## How it showed

In seed 252970 of the simulator, at commit 55cf1d6, a member of the metadata group was cut off, and a restarted newcomer that waited for its answer was given its vote. A moment later, before the newcomer had its snapshot, the leader's disk was wiped.
The third member had the whole log, but the map could never be edited again. No data was lost. `cluster recover` did not help, since it counted the newcomer towards a majority, and never ended.

## Cause

It is the cost of [the fix of bug 52](52-silent-metadata-newcomer.md). The newcomer may speak only once the map has dropped the absent voter, so it is a voter before it has a copy. A replica without a copy casts no vote, and only a leader could send it one.

## Fix

A voter of the metadata group that has no copy says so when it is asked for its vote, and the candidate sends it a snapshot. That holds only committed entries, so it needs no leader.
It is marked as from no term: its receiver follows nobody, acknowledges nothing, and discards it if it has a copy by then. The newcomer takes it only once it has its answers, and keeps its floors. It then votes like any member that lags.
So the group elects without an operator, and `recover` is right to count the newcomer. The rules of bugs 52 and 83 are unchanged.

A vote without a copy was not tried, since there is nowhere to store it. Nor was a revival, which a snapshot that is still on its way could fork.

## Test

`the_metadata_group_survives_one_loss_just_after_it_has_promoted_a_silent_newcomer` and `recover_ends_though_the_first_copies_for_an_empty_voter_are_lost` are staged, and fail without the fix.
`a_candidate_in_the_metadata_group_gives_its_copy_to_a_voter_that_has_none` sends such a copy between real processes, and fails without it too. [The model](../checks/recovery-model.md#newcomers) strands the group without the new step, and holds with it.

## Cost

A snapshot's term may now be 0, in protocol 5. Like any urgent snapshot, this one is not first compared with another copy. A candidate whose copy is condemned sends none.
