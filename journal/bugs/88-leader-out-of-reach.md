# 88. A group was down for a client that could not reach its leader

**Status:** fixed.

## How it showed

With one link cut, and the majority connected, a client beside the cut got no answer from the groups that were led on its other side. `Execute` on that node waited out its deadline.
A node that heard no member of a group also named the same one in every hint, dead or not.

## Cause

`Pipeline` only redirects, the clients used nothing else, and `Execute` was forwarded only straight to the leader. The tests had stopped cutting client ports.

## Fix

A node can be asked to *relay* a request: `Execute`, with the header `quillmark-relay`. It then asks no node twice, stops at the first that may have run the request, and returns a refusal whole.
Both clients do that once they have missed a node for 500 ms that a member still names as the leader, or have missed all of the group's nodes. A relayed copy has the same id and deadline as any other, and is in doubt until it is refused.
An ordinary `Execute` that has found no leader in 500 ms has the group's other nodes relay it, in turn. A relay never asks for another. A hint that is only a guess is drawn at random.

## Test

In `partitions.rs`, whose cuts hit client ports too, these fail without the fix: `the_python_client_is_served_through_another_node_too`, `a_node_that_cannot_reach_a_leader_forwards_through_another`,
`a_node_that_hears_no_member_of_a_group_does_not_always_name_the_same`. So do the Rust client's `a_leader_that_stays_out_of_reach_is_asked_through_each_other_member_in_turn` and `a_relayed_write_that_is_not_answered_stays_in_doubt`.

## Cost

One more header in the API. A relayed request takes a redirect and a call of its own, at most 128 at once on a connection, and is given no window. The simulator's nodes always guess alike, and its clients never relay.
