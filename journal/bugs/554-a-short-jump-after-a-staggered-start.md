# 554. A short jump moves the present after a staggered start

**Status:** open. The expected failure is `a_short_jump_moves_no_present_within_what_the_first_clocks_left_open`.

**Found by:** the developer who fixed [bug 546](546-a-slow-clock-misdates-a-staggered-start.md).

## How it showed

Two monitors of three start, one with a clock 50 s ahead. Then both clocks jump ahead, and the present moves up without a probation. It has not been staged on real nodes.

## Cause

A boot trusts the whole interval that its first clocks leave open, whatever later moves most clocks into it. That interval is a minute long at most.

## Fix

None was built. One was considered: to move up only in the turn in which a further clock is first heard.
But that first reading may be 3 s off, and a slow clock that is set right before then would get a probation. Either dates writes early for a minute, and is likelier than this jump.
