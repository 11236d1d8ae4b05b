# 545. A second short jump inherited the probation of the first

**Status:** fixed. The test is `a_second_jump_does_not_inherit_the_probation_of_one_that_nearly_returned`.

**Found by:** an independent test of the fixes. It is what was left of bug 467.

## How it showed

All clocks jumped a year ahead for 3 s, and came back 3 s later than they had been. They jumped again 55 s after the first time, for 10 s. Ledger time followed.

## Cause

The probation of the year went on while the clocks were anywhere between a second and a year ahead.

## Fix

A step on probation shrinks to the least that most clocks have shown, and only that much passes.

## Cost

None.
