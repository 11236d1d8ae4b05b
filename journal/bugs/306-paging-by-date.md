# 306. Paging by Python's `date` skipped lines of a statement

**Status:** fixed. The test is `dates`, in the Python client's `payments.py`.

**Found by:** an independent test that tried public reports about other ledgers, on b7620627.

## How it showed

Pages of 50 lines, each after the last line's `date`, had 1,743 of 2,000 lines.

## Cause

A `datetime` has microseconds, and writes that arrive together are nanoseconds apart.

## Fix

A change's `date` is a `datetime` that keeps its ledger time, [in the name of its zone](386-date-cannot-be-stored.md).

A date that has been stored as text has lost that, and no rounding is right for it: up skips lines, and down repeats them. So `statement` refuses to begin after a plain date with a fraction of a second
if several lines share it. [Bug 428](428-paging-by-time-skips-ties.md) and [bug 429](429-follow-begins-early.md) were what this fix got wrong.

## Cost

One more request for a statement that begins after such a plain date, and rarely a refusal.
