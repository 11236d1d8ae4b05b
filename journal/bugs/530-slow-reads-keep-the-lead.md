# 530. A node whose disk read slowly kept leading

**Status:** fixed. The tests are `a_node_whose_reads_are_slow_hands_its_groups_over_and_no_other_is_safe_to_stop`, `a_node_whose_reads_are_slow_leads_nothing_until_they_are_not` and `reads_that_are_slow_everywhere_put_no_node_out`.

**Found by:** an independent test of the fix of [bug 310](310-hung-reads-keep-the-lead.md).

## How it showed

With reads of 0.5 to 2 s on one node of three, 95% of the requests to its groups failed. It showed as healthy, and `safe-to-stop` approved a stop of another node.

## Cause

Only a single read of 3 s counted. The leaders took their late results for an overload.

## Fix

Reads now feed the rule for slow syncs. The control thread samples the age of the oldest read under way. A node judges itself by the median of the last 5 s,
and tells its neighbours the maximum. So neither one slow read nor a greater share of the load puts a node out, and nor do disks that are all as slow.
The copies of a node that is out for its reads count for no stop.

The time travels in the heartbeat's field for syncs, if it is the greater, so no format changes. It stops at 500 ms, since leaders wait ten times as long for a member.
A fixed limit was rejected, since it would put every node of a slow cluster out.

## Cost

Nothing on a request's path. Reads of about 100 ms or less are too short to be sampled. A neighbour's slow read hides a node's slow syncs for 5 s, and a repair may wait 20 s longer for a target that stands still.
A neighbour that reads nothing counts as fast. The rule [waits for cluster version 10](532-slow-reads-told-at-version-9.md).
