# 114. One lost disk stops the metadata group, just after it has promoted a newcomer without a copy

**Status:** fixed.

**Found by:** the simulator.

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

## Review

The fix held. Three attacks are staged in `sim/staged/empty_voters.rs`, with the oracle watching.

- A disk acknowledges an edit, or a write, goes back to before it had its replica, and gets a copy from a candidate that lacks it. Nobody is elected until the holder is back. With the floors ignored, both tests lose the entry.
- A data group's replica is removed, and its disk goes back to a map that lists it, beside a member that knows no better. It gets no copy. If it need not have its answers first, it speaks, and the test fails.

By reading: a wiped disk is another disk, so no replica of the old one awaits a copy there. The copy ends no later than its sender's log, so its receiver can lead only where `recover` already counts on the sender.
The stream of a lost leader holds up a candidate's only until it times out. The twin in data groups was real, and is [bug 125](125-empty-voter-in-a-data-group.md).
