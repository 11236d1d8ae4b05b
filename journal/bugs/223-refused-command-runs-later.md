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

## Review

A tester who did not write the fix read it, and ran the staging that showed the bug on six real nodes: four times with a brief cut, and four with a paused relay. The tester ran none of the tests.
No move was refused. Each timed out at its caller after 3 s, and five took effect later, which an unknown outcome allows. A staging with `cluster retire` showed nothing, since the drain that it needs was refused.

**A twin was still open.** It needs no detour, and 670c927 has it too. A node was cut off from the leader, which was paused, and the next leader refused that node's move.
The opposite move was acknowledged. The new leader was then paused for 0.7 s, the first led again, and the link returned. In 3 of 13 tries the refused move was made, and in none of 8 without the cut.
It is [bug 225](225-refusal-leaves-no-trace.md).
