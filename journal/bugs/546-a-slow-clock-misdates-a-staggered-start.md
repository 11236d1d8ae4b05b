# 546. One slow clock misdated writes for a minute after a staggered start

**Status:** fixed. The test is `a_clock_that_is_heard_late_settles_what_the_first_present_left_open`.

**Found by:** an independent test of the fixes, and seed 174000300. It came with [entry 149](../149-one-interval.md), and no release has it.

## How it showed

Two nodes of three started, one with a clock 50 s behind. The third followed 10 s later. For a minute from then, every write was dated 50 s early.

## Cause

The two took the earlier of their clocks as their present. The third clock then looked like a step ahead, and got a probation.

## Fix

If clocks are unheard as a boot takes its first present, it trusts the whole interval that the others leave open. It still begins at the start of that, but moves up within it as soon as most clocks have.

## Cost

A short jump of most clocks can move such a node up within that interval too, so by a minute at most.
The late node may refuse writes for 5 s, if it has heard a word of the earlier present.
Two nodes that can serve without the third still go by the earlier clock until they hear it.
