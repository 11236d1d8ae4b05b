# 261. A clock that had left the others was taken up again, once it had been alone for a while

**Status:** fixed.

**Found by** a tester, in the review of [bug 258](258-two-small-steps.md#review).

## How it showed

On three real nodes, a clock went back by 0.9 s, and by 0.2 s more once it was alone. A node that started at once went by its own time, as it should.
One that started 130 s later went by that clock, 1.1 s behind. It would have judged deadlines as late. No wrong answer was seen.

## Cause

Without a majority, the clock that is believed may move the agreed time by 1 ms a second, to [allow for drift](171-one-clock-leads-a-node-astray.md). A node gave that allowance to its own clock too.
So its agreed time crept after its own steps, and took along the note of where the nearest neighbour's clock had been. In time it said again that its clock was borne out.

Two more faults had the same source.

- One of two nodes followed its own clock any distance, by steps of 0.9 s that were 1,000 s apart. Neither node reported it.
- The allowance piled up while a node was alone. If its own clock then jumped, it followed a neighbour through two steps at once.

## Fix

Linux slews the wall clock and the monotonic one together, so a node's own clock needs no allowance. Only a neighbour's gets one, and only for the time in which it is followed (`liveness/clocks.rs`). The oracle is unchanged.

## Test

In `liveness/tests/clocks.rs`, these fail without the fix:

- `a_clock_that_left_the_others_is_not_taken_up_however_long_it_was_alone`, which has the tester's steps and times
- `a_clock_that_left_the_others_is_not_taken_up_however_long_it_was_disputed`
- `a_node_does_not_follow_its_own_clock_through_small_steps_that_are_far_apart`
- `a_node_that_was_alone_has_saved_up_no_allowance_for_a_neighbours_steps`

`a_clock_that_is_believed_for_keeping_its_time_may_drift_against_the_monotonic_one` still guards the allowance. 2,000 seeds of the simulator held.

## Cost

A right clock that is kept so by small steps, and not slewed, stops counting as kept once those add up to a second with no majority in between. Its node then reports a dispute. No format changed.

Without a majority, a node cannot tell a neighbour's clock that is slewed away from one that drifts. And it still believes any clock that is within a second of its agreed time, which may itself be a second off.
Both take a wrong clock on half of the nodes that it hears, which [the guarantees](../../docs/guarantees.md) except.

## Review

A tester who did not write the fix repeated the staging on three real nodes: 0.9 s back, 0.2 s more once alone, and a start 130 s later.
On 8e6a2685 the node that started went by the wrong clock, in three runs of three. Each time it let in 4 of 12 writes that were 0.4 s past their deadline, though no group had a majority to run them.
With the fix it refused all 12 as `BUSY`, in three runs of three, and `status` reported a dispute in the one run that asked.
Without the second step it reported none, and refused them as `EXPIRED`, in one run. No fault was found. The two other faults were not staged.
