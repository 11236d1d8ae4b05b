# 468. A time that was known to be right was put on probation

**Status:** fixed, for a machine that sleeps only from cluster version 10 on. The tests are `writes_are_dated_rightly_as_soon_as_all_clocks_return_from_a_short_jump_back` and `a_machine_that_wakes_takes_up_the_present_of_the_others_without_a_probation`.

**Found by:** reading. The simulator then showed it.

## How it showed

All clocks went back by 50 s, and returned 5 s later. Ledger time was then 50 s behind. A machine that had slept for ten minutes went by a time that was ten minutes early.

## Cause

Each looked like a step ahead.

## Fix

A node remembers for a minute the time that it had trusted. It also takes up a time that most clocks have reached, if all other nodes that show it date writes by it.

## Cost

Nothing.
