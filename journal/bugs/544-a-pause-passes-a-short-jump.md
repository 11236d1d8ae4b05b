# 544. A paused node let a short jump pass its probation

**Status:** fixed. The tests are `a_pause_over_the_end_of_a_short_jump_does_not_pass_its_probation` and `two_short_jumps_are_not_one_to_a_node_that_heard_no_clock_between_them`.

**Found by:** an independent test of the fixes.

## How it showed

All clocks jumped a year ahead for 6 s. One node was paused during that, and resumed a minute later. Ledger time was then a year ahead for good.

## Cause

A probation was only a deadline. It ran on while the node heard no clock, and readings from before the pause could end it.

## Fix

It ends only once every clock that counts has been read after its end. It begins anew if the node has not seen the step for 5 s (`liveness/clocks/present.rs`).
The node then still tells a boot that the step has lasted 5 s, or that would not take its word.

## Cost

A probation takes a round of heartbeats longer. A node that was paused or cut off during one waits another minute, or from cluster version 10 on, until the others date writes by the new time.
A return of the clocks can still be missed within those 5 s, and a boot that takes such a word may end the probation 5 s early.
