# 348. S3's `400 RequestTimeout` was not repeated

**Status:** fixed. The test is `requests_that_break_off_or_stall_are_repeated_and_slow_ones_are_waited_for`.

**Found by:** an independent test of the libraries, on b7620627.

## How it showed

One such answer from a mock failed a backup.

## Cause

The library repeats no 400.

## Fix

That answer counts as a request that broke off. A node reads the page to tell, and still quotes none of it.

## Cost

None.
