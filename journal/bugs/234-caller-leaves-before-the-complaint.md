# 234. Callers that left early did not have an unreachable leader hand over

**Status:** fixed.

**Found by** a developer, while mending [bug 219](219-hasty-calls-beside-a-drained-member.md). It is a twin of [bug 213](213-short-deadlines-bring-no-complaint.md).

## How it showed

In the staging of bug 219, the requests had long deadlines, but each gRPC call was given up after 200 ms. The leader had not handed over after 55 s. That was not staged apart from bug 219.

## Cause

From the code: a call that is cancelled is dropped where it waits. If that was for a probe, it never came to complain.

## Fix

It complains as it is dropped (`gateway/peers.rs`). That cannot depose a node that can be reached, since a probe follows within a second, and its arrival outweighs any complaint.

## Test

`such_a_leader_hands_over_for_callers_that_leave_long_before_their_deadlines`, which fails without the two fixes.

## Cost

A call that is cancelled during a probe costs a note, and one more probe. Calls share both. No format changed.

## Review

A tester staged it apart from bug 219, on five real nodes: none was dead or drained, and calls that were given up after 200 ms came to a follower.
The last release served none in 20 s, and the fix served one after 3.6 s. So it did in the staging of bug 219. The random faults of that bug's review included cancelled calls.
