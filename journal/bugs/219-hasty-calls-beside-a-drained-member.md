# 219. Under short deadlines, an unreachable leader kept a group whose other live member was drained

**Status:** fixed.

**Found by** a reviewer of the fixes of bugs [213](213-short-deadlines-bring-no-complaint.md) and [214](214-unreachable-leader-and-drained-member.md), on real processes.

## How it showed

Of a group's three members, one is drained and one is dead, and a firewall closes the leader's client port. `Execute` is called at a fourth node, with deadlines of 200 ms.
No call was served in 20 s. Calls with deadlines of 5 s then were. No answer was wrong.

## Cause

The leader hands over to a drained member only if that one has complained, which it does only of a request that it was to forward or relay.
The fourth node asked for a relay only once a call had lasted 500 ms, and these calls end sooner.

## Fix

What one call finds out now serves the next. Once a node that was complained of has also missed a later probe, calls for it are relayed at once, by the group's other nodes in turn (`gateway/requests/execute.rs`, `gateway/peers.rs`).
The drained member then complains, and takes over. If it does reach the leader, the call is served that way. The copy keeps its id and deadline, like any that is relayed, and nothing is sent once its caller has gone.

## Test

`such_a_leader_hands_over_to_a_drained_node_for_hasty_calls_outside_the_group`, which fails without the fix. It takes the place of the expected failure.

## Cost

For up to about a second after a node is back, calls that were for it still take one more hop. A write without an id is in doubt if its relay fails, where it would have been refused. No format changed.

## Review

A tester staged it on five real nodes, with a firewall. The last release served no call in 20 s, and the fix served one after 3.7 s.
Five nodes then had client ports closed at random for 70 s, while they were killed, paused and stopped, and groups moved. Calls came to any node, with and without ids, and many were hasty or cancelled.
The record had 14,779 answers, and none was wrong. None of the 860 writes that were only refused had run. That is one run each.
