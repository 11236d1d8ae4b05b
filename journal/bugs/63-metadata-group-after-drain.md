# 63. After drain, restart and resume, the metadata group's majority stayed in one zone

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

With zones a, a, b and c, the node in c was drained, restarted and resumed. The metadata group stayed in a, a and b, and stopped when zone a went down. Five nodes were likewise left with three members.

## Cause

A drained node is no candidate when it rejoins, and `resume` did not look again.

## Fix

`resume` chooses the members again. So does every round of the rebalancer, even one with no other work, since a node may still seem down at the moment that it is resumed.

## Test

`the_metadata_group_returns_to_a_node_that_was_drained_restarted_and_resumed`.

## Cost

None.

## Review

The reproduction held again. So did five nodes with the rebalancer paused, of which one was resumed while it was still down: the metadata group had five members again once it ran.
Pausing two members in turn for 1.5 s caused no edit to the map. Nothing was found.
