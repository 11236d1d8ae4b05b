# 352. After `mend --accept` of a copy with a damaged key, no backup succeeds

**Status:** open. The expected failure is `run`, in [accepted_copy.py](../../known-issues/plain/accepted_copy.py).

**Found by:** an independent test of the operator's tools, on b7620627.

## How it showed

All copies are called sound, yet `backup`, `export`, `trial-balance` and `audit` fail for good.

## Cause

A proof takes any key outside the outcomes for well formed, and the reader of a cut ends at one that it cannot split.

## Fix

None has been tried yet.
