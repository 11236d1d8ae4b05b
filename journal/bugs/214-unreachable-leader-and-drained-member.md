# 214. An unreachable leader kept its groups if the other live members were drained

**Status:** fixed.

**Found by** a tester of the fix of [bug 198](198-leader-without-a-client-port.md), on real processes.

## How it showed

Of three nodes, one was drained, a firewall dropped the packets to the second's client port, and the third was killed. The second won half of the groups, and they stayed down for the 30 s that this lasted.
No answer was wrong.

## Cause

A node that nobody reaches counts as drained, and an unwilling leader hands over only to a willing member. But a drained or slow node can serve, and that one cannot.

## Fix

If no member is willing, it hands over to one that has complained of it since its last call, unless that one is stopping (`liveness/client_port.rs`, `member/leader_transfer.rs`).
A node complains only of a request that has reached it. So two nodes that nobody reaches do not pass a group to and fro.

## Test

`such_a_leader_hands_over_to_a_drained_node_if_no_other_is_left`, which fails without the fix, and `only_a_node_that_has_complained_since_the_last_call_counts_as_better_reached`.
In the staging, every group served 1.0 s after the kill.

## Cost

A drained node leads until a willing member is back. No format changed.

## Review

A developer who had not written it used real nodes and a firewall. **Two cases stayed down.** [A member that is being moved away](217-unreachable-leader-and-leaving-member.md) is mended.
[Short deadlines at a node outside the group](219-hasty-calls-beside-a-drained-member.md) were mended later.

With the drained node leading and the third dead, the closed port and the open one were swapped, and all 12 groups served within 0.3 s. With both then closed for 10 s, no term changed.
Two nodes that complain of each other at the same moment were not staged.
The simulator's staged tests and seeds pass with this fix and those of bugs 216 and 217, though it has no client ports.
