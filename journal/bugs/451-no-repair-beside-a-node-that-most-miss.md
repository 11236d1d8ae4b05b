# 451. A repair waits if it needs a node that most others miss

**Status:** open. The expected failure is `a_node_that_dies_in_a_ring_is_repaired`.

**Found by:** the test that crosses every operation with every lasting fault, once bugs 402 and 403 were fixed.

## How it showed

Node 1 was cut off from nodes 2 and 3, and node 5 died. A group on nodes 1, 4 and 5 served, but no move was planned for it. In a ring that lost a node, no group was repaired.

## Cause

Two of node 1's three live neighbours miss it, so it is found down (`coordinator/metadata/absences.rs`). It is rightly not fenced, since groups need its vote. But the planner takes it for dead, as a voter and as a target.

## Fix

One was tried, and taken back. The planner counted on a node that is needed and whose own reports show that it runs, and put last a target that reaches neither member.
Both rows of the table then passed twice. But in one run with two cut links, node 1 was fenced and given up on, and the group on nodes 1, 4 and 5 stopped, which is worse.
Whether the change caused that is not known. `is_needed` is false for a member of a moving metadata group, and the change lets such a node keep its seat.
In a ring, evening out also began a move to a node that reached neither of the members that stayed.

## Cost

Those groups stay on two copies until a link or the node returns.
