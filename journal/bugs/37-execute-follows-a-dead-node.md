# 37. With one node dead, `Execute` failed on most others

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

With one node of 24 dead, 80 of 138 calls for the groups that it had led were `UNAVAILABLE`, until the repair.

## Cause

A node that holds no replica, and hears none of the group's nodes, always names the first. When that one could not be reached, `Execute` asked itself again.

## Fix

When an attempt brings no hint, a node that holds no replica tries each of the group's nodes in turn. A write without an id still moves on only after a failed probe or a refusal.
`Pipeline` never forwards, and its hint is still a guess, which the API now says. The project's clients go through the map's nodes.
Since [bug 88](88-leader-out-of-reach.md) the guess varies.

## Test

`a_node_that_holds_no_replica_tries_each_holder_when_its_guess_is_dead`.

## Cost

None. While the first node is paused, such a call still waits 250 ms for its probe.

## Review

A second reader ran the case that showed it again, on 24 nodes, and it held. Nothing else was tried.

A later tester sent about 39,000 writes without ids, and as many reads, through any of eight real nodes, while those were killed, paused and partly cut off from each other.
Every acknowledged write ran once, none that was refused ran, and no read was stale. The run judged the answers, and not how soon they came.
