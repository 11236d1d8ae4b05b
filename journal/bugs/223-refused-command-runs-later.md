# 223. An operator's command that had been refused on a detour took effect later

**Status:** fixed. It came with [bug 208's fix](208-requests-reach-only-the-leader.md), and was in no release.

**Found by:** a tester of that fix, on real processes.

## How it showed

A node was cut off from the metadata group's leader, and a move from D to A was refused there. A move from A to D was then acknowledged. When the link returned, the group went back to A.

## Cause

The verdict came by a detour while the direct copy of the request still waited on the cut link. The map remembers only accepted commands, so that copy was judged afresh.

## Fix

An operator's command takes no detour (`coordinator/metadata/pending_requests.rs`). A node's own requests still do, since nobody is told that they had no effect.

## Test

`a_command_is_not_judged_on_a_detour_while_its_direct_copy_may_yet_arrive`, which fails without the fix. On real processes, both of the tester's stagings now time out where they were refused.

## Cost

At a node that cannot reach that leader, a command times out with an unknown outcome, as it did before bug 208's fix.
