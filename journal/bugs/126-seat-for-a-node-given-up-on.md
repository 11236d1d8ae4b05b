# 126. The metadata group took in a node that had been given up on, and dropped it, for ever

**Status:** fixed.

**Found by:** the simulator.

## How it showed

Seeds 100037, 156387, 229165 and 294003 of the simulator never settled. In the one that was traced, the map went through 600 versions, in which the metadata group grew to five members and shrank to three by turns.

## Cause

Since [the fix of bug 82](82-given-up-on-again-and-again.md), a node that was given up on can be unfenced while its repair goes on. Placement took any active node without a fence as open to new replicas, though such a node may not keep one.

## Fix

A node is open only if it is meant to stay (`Draft::is_open`). The rebalancer and the moves off full disks ask the same question.

## Test

`a_node_that_was_given_up_on_and_only_unfenced_gets_no_seat_in_the_metadata_group` fails without the fix. The four seeds pass.

## Cost

None.

## Review

A second reader saw the test fail without the fix, and the tests of placement pass with it. The callers were only read, and no fault was found. The metadata group already dropped such a node, the survey tallied only nodes that stay,
and the rebalancer already counted it as gone. Where it would be the third node, the metadata group keeps the members that it has until [the node is taken back](82-given-up-on-again-and-again.md). That case was not staged.

A later tester had a node of a real cluster of nine given up on, ten times, while it could still reach a few others ([bug 82](82-given-up-on-again-and-again.md#review)).
The map came to rest every time, so the metadata group did not take such a node in and drop it by turns. It was not looked at whether any of them had been unfenced.
