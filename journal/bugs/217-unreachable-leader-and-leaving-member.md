# 217. An unreachable leader kept a group whose other live member was being moved away

**Status:** fixed.

**Found by** a check of the promises, on real processes. It was a gap in the fix of [bug 198](198-leader-without-a-client-port.md).

## How it showed

The leader's client port was closed, one member died, and a move off the other began. The group took no write for the 40 s that were watched. Nothing was lost.

## Cause

An unwilling leader handed over only to a member that the map wants. Nor did the move end, since the leader compares its own copy through its own client port before it sends a snapshot.

## Fix

A leader that nobody reaches also considers the voters that are to leave (`member/leader_transfer.rs`). Such a one must be willing, or [have complained](214-unreachable-leader-and-drained-member.md).
Clients may never ask a member that the map has dropped, so it need not have had a reason to complain. A leader that is only drained or slow chooses as before.

## Test

`such_a_leader_hands_over_to_a_member_that_is_being_moved_if_no_other_is_left`, which fails without the fix. In the staging that showed it, all 20 groups served and the move ended.
Neither makes sure that the leaving member has not complained, so no test holds the choice of one that is merely willing.

## Cost

The group changes its leader once more, when the move ends. No format changed.

## Review

A tester who did not write the fix read it, and ran two variants of the staging on five real nodes, once each. In one, the leader still reached its own port and scrubbed every 4 s. In the other, the dead member was due for repair after 6 s.
In both all 20 groups served while the port was closed, the move ended, and the clients' record broke no promise. The tester did not run its test.
