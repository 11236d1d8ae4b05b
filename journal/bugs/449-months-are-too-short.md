# 449. `history keep 7y` could delete history that was younger

**Status:** fixed. The test is `every_usual_spelling_is_read`.

**Found by:** an independent test that tried public reports about other ledgers, on b7620627.

## How it showed

`7y` was 2,556 days and `2mo` was 59, where the calendar has up to 2,557 and 62.

## Cause

Months and years had the lengths that they have from 1 January 2001.

## Fix

They are as long as they can be from any month.

## Cost

None. A setting that was made before stays as it is.
