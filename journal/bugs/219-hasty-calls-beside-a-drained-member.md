# 219. Under short deadlines, an unreachable leader keeps a group whose other live member is drained

**Status:** open.

**Found by** a reviewer of the fixes of bugs [213](213-short-deadlines-bring-no-complaint.md) and [214](214-unreachable-leader-and-drained-member.md), on real processes.

## How it shows

Of a group's three members, one is drained and one is dead, and a firewall closes the leader's client port. `Execute` is called at a fourth node, with deadlines of 200 ms.
No call was served in 20 s. Calls with deadlines of 5 s then were. No answer was wrong.

## Cause

From the code: the leader hands over to a drained member only if that one has complained, which it does only of a request that it was to forward or relay.
The fourth node asks for a relay after 500 ms, and these calls end sooner.

## What a fix needs

No fix has been tried. Heartbeats call an unreachable node drained, so the leader cannot tell the two apart. Were it to hand over to any drained member, two unreachable nodes would pass the group to and fro.
Heartbeats would have to tell them apart, or the member would have to probe the leader for itself.

## Test

`known-issues/plain/hasty_calls_beside_a_drained_member.py`, which is expected to fail.
