# 477. A file of heads that once could not be read counted as damaged until a restart

**Status:** fixed. The test is `a_file_of_heads_that_once_could_not_be_read_is_tried_again`.

**Found by:** an independent test of the store, by reading.

## How it showed

Only in that test. No merge passes a damaged file, so old heads and checkpoints would have stayed, and the erasure of a removed replica would have waited for them.

## Cause

Only the files that hold copies were tried again.

## Fix

Cleanup also rewrites the damaged files of heads and of garbage, at the same doubling intervals.

## Cost

None. One that really is damaged stays, as before.
