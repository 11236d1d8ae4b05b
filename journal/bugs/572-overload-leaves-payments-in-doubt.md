# 572. Under overload, a payment may end as `OUTCOME_UNKNOWN` in place of `BUSY`

**Status:** open. It has no expected failure yet.

**Found by:** a run under overload. It is K44 among [the older faults](../checks/older-faults.md).

## How it showed

6% of payments had no answer a second after their deadline. Unit tests now show an answer at the deadline, but an uncertain one. The overload was not rerun.

## Cause

A payment whose home has voted is not certain to have failed until its abort is committed.

## What was tried

`BUSY` at the deadline, once the home had retracted its vote. In seed 9400001368 such a payment then ran after a revival, so that was taken out.
