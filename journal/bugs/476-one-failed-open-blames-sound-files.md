# 476. One failed read had up to 62 sound files reported as damaged

**Status:** fixed. The test is `a_file_that_once_failed_to_open_has_no_other_reported_as_damaged`.

**Found by:** an independent test of the store, as a lead.

## How it showed

After a read had failed while a table was opened, its next merge failed with "number of input keys does not match". Every input was reported as damaged, and was then rewritten.

## Cause

A table that did not open says that it has no entries, until some read opens it. RocksDB took that count before the merge did so, and its error names no file.

## Fix

Such a table is opened before a compaction begins, as it already was at a start. If that fails, it alone is blamed.

## Cost

None.
