# 432. One cut link made every listing time out

**Status:** fixed. The test is `a_copy_that_is_cut_off_from_its_leader_says_so_before_a_listing_gives_it_up`.

**Found by:** an independent test of the clients.

## How it showed

With one link cut among four nodes, a page took 7 to 10 s at every node. So Python's `accounts()` always ended as `NotRun`, though every write succeeded.

## Cause

A listing compares two copies, and each first asks its leader whether it is still a member. One that was cut off from its leader asked nobody, and kept silent until the listing gave it up after 2 s.
The search for second copies also asked the nodes that had just failed, on every page.

## Fix

That question is [relayed](../145-one-way-between-nodes.md). A copy that learns that it has no link to its leader refuses at once. The search for second copies leaves out the nodes that have failed lately.

## Cost

For 10 s after a node has failed, a listing proves the groups that have no other second copy, which reads all their keys. A listing at an end of the cut link can still wait 2 s for the other end, once in that time.
