# 129. A restarted node waits for an absent one, though it was owed a mark

**Status:** open.

## How it showed

In seed 198519 of the simulator, a node was restarted while another was away. The simulator held that it should have had [the mark](../../docs/guarantees.md) that lets it do without that one, and yet some of its replicas waited. That costs service only.

## Cause

The oracle and the nodes count differently. Of four nodes, node 3 was cut off, and node 4 had been given up on and was only unfenced. By [the fix of bug 82](82-given-up-on-again-and-again.md), it is not taken back while it cannot reach node 3.
So only two nodes were both up and meant to stay, and `can_fence` asks for three. Node 2 therefore stopped without waiting for a fence, node 3 was never fenced, and no mark was written. `is_owed_marks` counts node 4 too, since it is `Active`.

The cluster was in effect one of three nodes, where this wait is documented. The wait is the safe course, and no data is lost.

## Fix

Not tried yet. Either the oracle should count only nodes that stay, or a node that was given up on should be taken back when fewer than three others are up.

## Test

`a_restarted_node_that_was_owed_a_mark_does_not_wait` in `sim/tests/open_bugs.rs`, which is expected to fail.

## Cost

None yet.
