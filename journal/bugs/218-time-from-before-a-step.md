# 218. A node that had been paused took up the wrong time that a neighbour had since left

**Status:** fixed.

**Found by** the simulator.

## How it showed

In seed 43719, a node whose own clock was right went by a time that was 3.8 s behind. One neighbour's clock had shown that for a while, and had been overruled meanwhile. So the node would have judged deadlines 3.8 s late.
The run ended there, before any request was answered wrongly.

## Cause

The node had just started, had heard only that neighbour, and so had no agreed time. It was then paused for 22 s, in which the neighbour's clock went 3.8 s behind, and was set right.

Each heartbeat bounds its sender's clock, and a node narrows the bounds that it has by the new ones, unless they do not overlap. Heartbeats that have queued up give bounds as wide as the pause was long.
So those from before the clock was set overlapped those from after it, and the node kept "at least 3.8 s behind". The later heartbeats also said, rightly, that the clock kept to an agreed time.
A node that has none [goes by such a clock](115-wrong-clock-is-believed-at-a-start.md). It joined the old bound with the new claim.

## Fix

A heartbeat has both of its sender's clocks, so a step shows in their difference, whatever the delay was. Once that has moved by over 250 ms since the bounds were first drawn, they are drawn anew (`liveness/clocks.rs`). The oracle is unchanged.

## Test

`a_node_that_was_paused_does_not_take_up_the_time_that_a_neighbour_had_before_it_was_set`, in `liveness/tests/clocks.rs`, fails without the fix. The seed now passes. It was not tried on real nodes.

## Cost

Eight bytes of memory for each neighbour. After a neighbour's clock has stepped, or its machine has slept, that clock is known only as well as the heartbeats since then show it. No format changed.

## Review

A tester who did not write the fix read it and `liveness/clocks.rs`, and found no fault. The tester ran neither its test nor the seed.

On five real nodes, one was restarted so that it heard only a neighbour whose clock was 4 s behind, or ahead. It was paused for 12 s, in which that clock was set right. A second after the pause its other links returned.
It then ran none of 1,080 writes that were 1.5 s late, and 708 of 1,080 that were in time. A build without the fix did much the same, so this shows no harm from the fix, but does not show the bug.
