# 88. A group was down for a client that could not reach its leader

**Status:** fixed.

**Found by:** the review of commit 7c70588, as a suspect. A developer then reproduced it.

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

## Review

**The fix had lost `BUSY`.** The Rust client queued up to 65,536 copies behind a connection's 128 relays, where no node could refuse them. They ended with unknown outcomes, though they had never left.
The queue now holds 128, and a call that finds no room there by its deadline is `BUSY`. So is one beyond the Python client's 128. `writes_that_no_relay_has_room_for_are_busy_rather_than_in_doubt` failed first.
Then 8,000 writes of 8 kB were relayed at once to a group held to 2 MB/s: 2,349 ran, 4,694 were `BUSY`, 957 were otherwise refused, none was in doubt, and each key agreed with its answer.

**The Python client went on trusting a silent node** that it had only asked to relay. `a_node_that_only_relays_is_given_up_on_when_it_falls_silent` failed first.

`relayed_writes_do_what_their_answers_say_while_links_come_and_go` holds up each leg of a relay in turn, with and without request ids. No write ran twice, after a refusal, or after a later write that followed its deadline.
It fails if a relay reports a lost answer as a refusal. `a_relay_lends_its_caller_no_rights` covers the check that also stops a read-only certificate. The benchmark's `pause`, `cut-off` and `overload-2x`, at a hundredth
of their size, gave no wrong or unknown answer. That was on a crowded machine, before these two changes, and says nothing of latency.
Loops and other clusters were only read for: a relay forwards with the header that forbids forwarding, and every leg names the cluster.

Quiet and busy groups share a connection's relays, so a quiet write that must be relayed may wait for a busy group, or get `BUSY`.
