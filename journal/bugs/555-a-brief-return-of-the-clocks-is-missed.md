# 555. Two jumps of the clocks under 5 s apart count as one

**Status:** open. It has no expected failure.

**Found by:** a reading of an earlier fix.

## How it showed

Two jumps of the clocks under 5 s apart count as one.

## Cause

See [bug 544](544-a-pause-passes-a-short-jump.md).

## What was tried

No fix was built.
