# 171. One neighbour's clock could lead a node astray by small steps

**Status:** fixed.

**Found by** the simulator.

## How it showed

In seed 145009, a node went by a time that was 1.3 s ahead, which neither its own clock had shown, nor two others. No request was answered wrongly.

## Cause

Its own clock had jumped back, and it heard only one neighbour. So it believed that one, as the clock that had kept to the last agreed time, to within a second. But whatever it believed became the agreed time in turn.
The neighbour's clock then jumped by 1.3 s while the node was paused. The heartbeats that had queued up showed that jump bit by bit, and the node followed each bit.
A clock that is stepped by under a second at a time could so have taken it any distance, and deadlines would have been judged by that.

## Fix

Only a majority sets the agreed time at once. One clock moves it by at most a millisecond a second, which is more than sound clocks drift (`liveness/clocks.rs`). The oracle is unchanged.

## Test

`a_node_whose_clock_is_overruled_does_not_follow_one_neighbour_that_strays_step_by_step`, in `sim/staged/clocks.rs`, fails without the fix.
`a_clock_that_is_believed_for_keeping_its_time_may_drift_against_the_monotonic_one` guards the allowance for drift.

## Cost

Once that neighbour has strayed by over a second, the node reports a dispute and goes by its own clock, which may be further off. It did so before if the neighbour's clock jumped in one step.

## Review

On real nodes, one was down, one's clock was 30 s behind, and the third's was stepped ahead by 0.6 s each second. With 670c927 the second followed it all the way, and so did the first once it returned.
With the fix it stopped following at the second step, and both went back to the true time once the first had returned.
The cost showed too: in between, the second went by its own clock, and ran reads that were 20 s late. That takes wrong clocks on both of the nodes that are up.
