# 467. A short jump could pass its probation

**Status:** fixed. The tests are `a_short_jump_as_the_probation_of_a_small_step_ends_leaves_ledger_time_alone` and `one_clock_that_stays_ahead_after_a_short_jump_of_all_leaves_ledger_time_alone`.

**Found by:** reading. The simulator then showed it.

## How it showed

Clocks were corrected by 5 s, and 55 s later jumped a year ahead for 10 s. Ledger time followed. It also did if all jumped for 5 s beside a dead node, and one of the two clocks stayed ahead.

## Cause

The probation timed only that some step was there. At its end it took whatever time the node went by.

## Fix

It times one step of [most clocks](../149-one-interval.md). It ends when they no longer contradict the present, and begins anew when they go further.

## Cost

A correction that comes in several steps is followed a minute after the last.
