# 129. A restarted node waits for an absent one, though it was owed a mark

**Status:** fixed.

**Found by** the simulator.

## How it showed

In seed 198519 of the simulator, a node was restarted while another was away. The simulator held that it should have had [the mark](../../docs/guarantees.md) that lets it do without that one, and yet some of its replicas waited. That costs service only.

## Cause

Of four nodes, node 3 was cut off, and node 4 had been given up on and was only unfenced. By [the fix of bug 82](82-given-up-on-again-and-again.md), it is not taken back while it cannot reach node 3.
So only two nodes were both up and meant to stay, and `can_fence` asks for three. Node 2 therefore stopped without waiting for a fence, node 3 was never fenced, and no mark was written.

Yet node 4 would have been taken back as soon as the map showed node 3 as missing, since fewer than three others were then left. No data is lost.

## Fix

`can_fence` also counts a node that was given up on and is no longer missing. The stop then urges the reports as usual, the absent node becomes suspect, node 4 is taken back and given a seat in the metadata group,
and the fence and the mark follow. The oracle and the recovery rule are unchanged.

## Test

`a_restarted_node_that_was_owed_a_mark_does_not_wait`, in `sim/staged/fences.rs`, fails without the fix.

## Cost

Such a stop waits for its fence, as any other does. If the node that was given up on has died again unnoticed, it waits its 7 s in vain.

## Review

On four real nodes, a tester's staging failed on 0b2396f and passed with the fix. Six more runs varied the timing, cut the returned node off from the absent one, and in two killed it during the stop.
Each stop ended in time with 0, and the clients' record held. In the four in which it lived, every group served after the restart. In the other two, half of the nodes were dead, and no group served until they were back.
