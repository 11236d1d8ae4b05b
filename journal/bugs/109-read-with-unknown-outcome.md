# 109. A read could end as `OUTCOME_UNKNOWN`

**Status:** fixed.

**Found by:** the review of commit 7c70588, as a suspect. A developer then reproduced it.

## How it showed

A review found it by reading. While a node had no room for more calls that look for a leader, a read by `Execute` that it did not answer in time ended as `OUTCOME_UNKNOWN`.

## Cause

That path skipped the policy which tells reads from writes.

## Fix

The attempt itself now tells them apart (`gateway/requests/execute.rs`). Such a read ends as `BUSY`, like any that would have to look further.

## Test

`a_read_with_no_room_to_look_for_a_leader_does_not_end_as_an_unknown_outcome`

## Cost

None.

## Review

By reading only. The paths that try here, relay and persist all turn an unanswered read into a refusal, and only a read is refused for the size of its results.

A later tester sent about 39,000 reads by `Execute`, with deadlines from 50 ms, to eight real nodes that were killed, paused and cut off. Fifteen times one node was also flooded with large writes for a group without a majority.
Some reads got `BUSY`, and none `OUTCOME_UNKNOWN`. It is not known whether any was left unanswered by a node that had no room to look further, which is the very path of this bug.
