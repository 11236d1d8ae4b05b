# 612. A seat in the metadata group went back to a node that had restarted, and the move never ended

**Status:** fixed. The test is `one_outside_the_metadata_group_serves_again_though_every_sync_takes_half_a_second`.

**Found by:** that test, once the fix of [bug 611](611-a-slow-log-was-taken-to-have-stalled.md) had shifted its course.

## How it showed

A zone failed, with two members of the metadata group. A node that was stopping got one of their seats, lost it, restarted, and got it back. Its replica stayed silent, and the dead members were not fenced within 40 s.

## Cause

A restarted replica waits until the absent members are fenced, and they are fenced only once they have left the group. That takes the new member. The planner passed over a node that had just lost its seat only if the move was known to be stuck, with few replicas leaving.

## Fix

While a fence or a retirement waits for a seat, the planner always passes over such a node, if three others are left.
