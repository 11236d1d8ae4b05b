# 547. The excuse of a fenced node's clock passed to another

**Status:** fixed. The tests are `the_excuse_of_a_clock_that_has_returned_does_not_pass_to_the_next_that_falls_silent` and `the_seed_in_which_a_node_crashes_as_a_fenced_one_with_a_wrong_clock_returns_holds`.

**Found by:** the simulator, in seed 170000128.

## How it showed

Two clocks of four were 20 minutes behind. One of their nodes was fenced, and came back just as a node with a right clock crashed. The present went back by those 20 minutes, and writes were dated early.

## Cause

A node counts once a second how many unheard clocks are shut out. That number outlived the return, and excused the crashed node's clock. So two were most of three.

## Fix

The number is dropped whenever more or fewer clocks are heard (`liveness/clocks/quorum.rs`). That misses one which comes in the very turn in which another goes.

## Cost

Clocks that are shut out count again for up to a second after such a change.
