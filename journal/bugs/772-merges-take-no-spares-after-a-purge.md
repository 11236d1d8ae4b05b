# 772. After a purge, merges took no spares

**Status:** fixed.

**Found by:** listing what each job read and wrote in [a small storm](../268-small-steps.md).

## How it showed

No answer or latency showed it. In the cleanup, one node's list had dozens of steps in a row that were given 50 MB and wrote nothing, among purges that wrote a tenth of their input.

## Cause

A table chooses its spare by a forecast, from the last few jobs of its kind. Purges counted as merges, and so did each step that RocksDB refused because a purge had one of its files. The next merge then expected tiny tables, for which no spare fitted.

## Fix

Rewrites within one level have a forecast of their own, and a job that writes nothing is left out.

## Test

`a_merge_still_expects_full_tables_after_a_purge_and_after_steps_that_were_refused`.
