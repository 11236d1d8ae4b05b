# 554. A short jump moves the present after a staggered start

**Status:** fixed. The test is `a_short_jump_moves_no_date_however_soon_after_a_start_it_comes`. The last section says what version 0.4 does, and the others describe 0.3.1.

**Found by:** the developer who fixed [bug 546](546-a-slow-clock-misdates-a-staggered-start.md).

## How it showed

Two monitors of three start, one with a clock 50 s ahead. Then both clocks jump ahead, and the present moves up without a probation. It has not been staged on real nodes.

## Cause

A boot trusts the whole interval that its first clocks leave open, whatever later moves most clocks into it. That interval is a minute long at most.

## Fix

None was built. One was considered: to move up only in the turn in which a further clock is first heard.
But that first reading may be 3 s off, and a slow clock that is set right before then would get a probation. Either dates writes early for a minute, and is likelier than this jump.

## In version 0.4

Under the [three rules of time](../165-three-rules-of-time.md), a cold start needs a majority that agrees, and leaves no interval open.
