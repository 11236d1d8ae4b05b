# 554. A short jump of the clocks can move a new node up to a minute ahead

**Status:** open. It has no expected failure.

**Found by:** a reading of an earlier fix.

## How it showed

A short jump of the clocks can move a new node up to a minute ahead.

## Cause

See [bug 546](546-a-slow-clock-misdates-a-staggered-start.md).

## What was tried

No fix was built.
