# 258. A node that started took up a clock that had left the others in two small steps

**Status:** fixed.

**Found by** the simulator.

## How it showed

In seed 183340 of 401f03b1, a node whose own clock was right started, and went by a time that was 1.26 s behind. Only one neighbour's clock had shown that. So the node would have judged deadlines 1.26 s late.
The run ended there, before any request was answered wrongly.

## Cause

That neighbour's clock first went 0.36 s behind. It still agreed with the one other clock that it heard, so its own time became its agreed time. It then went back by 0.9 s more, which was within a second of that.
So its heartbeats said that it kept to a time that others had agreed with, though no other clock was within a second of it. The two tolerances added up.
The node that started heard it first, and [went by it](115-wrong-clock-is-believed-at-a-start.md).

## Fix

When a majority agrees, a node also notes how far off the nearest neighbour's clock is. It says that its clock is borne out only while that is within a second of this one too (`liveness/clocks.rs`). The oracle is unchanged.

## Test

`a_node_that_starts_does_not_take_up_a_clock_that_left_the_others_in_two_small_steps`, in `liveness/tests/clocks.rs`, fails without the fix.
`a_node_that_starts_takes_up_a_clock_that_stepped_but_is_still_near_the_others` guards what was right before. The seed passes on 401f03b1 with the fix.

## Cost

A node that starts, and hears only such a neighbour, goes by its own clock and reports a dispute until it hears another. If its own is wrong too, that may be further off. No format changed.

A node that already has an agreed time, and finds no majority, still believes a clock that is within a second of that time. This is unchanged.

## Review

A tester who did not write the fix staged it on three real nodes, with two steps of 0.8 s back. On 401f03b1 the node that started went by its neighbour's time. With the fix it went by its own, and reported a dispute.
So it did with those steps forward, and with the seed's. A node that was 30 s behind still took up a clock that had stepped by 0.8 s in all. That is one run of each.

**The allowance for drift still added to the tolerance.** A clock went back by 0.9 s, and by 0.2 s more once it was alone. A node that started at once went by its own time. One that started 130 s later went by that clock, 1.1 s behind, in both of two runs.
One clock may move the agreed time by 1 ms a second, and the nearest neighbour's is noted relative to that. So, by reading, the excess can grow by as much for each second alone. No wrong answer was seen.
That is [bug 261](261-drift-adds-to-the-tolerance.md), which is fixed.
