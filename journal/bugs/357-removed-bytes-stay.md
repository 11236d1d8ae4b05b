# 357. A removed replica's values stay in the log's files

**Status:** fixed. The tests are `entries_leave_the_log_its_spares_and_old_checkpoints_though_the_store_restarts` and `entries_leave_the_spool_once_no_other_group_needs_their_segment_or_their_time_is_up`.
`no_power_cut_loses_anything_while_the_files_are_replaced` guards the fix itself.

**Found by:** an independent test of replication, on b7620627.

## How it showed

The values could still be read there after the metrics said that they had left the disk.

## Cause

Cleanup and its metrics knew only of a replica's copy. Its entries lie in three other places, which only new writes ever clear: the log's files and their spares, old checkpoints, and the spool's segments.

## Fix

A purged copy stays listed, and counts as lingering, until those are [erased](../147-oversized-writes-and-erasure.md#erasure) too. The listing has the form of a lingering copy that no file holds, so 0.3.0 reads it.

RocksDB's manifest still names the first and the last key of each deleted file until the next start. It holds no values.

## Cost

After each wave of removals the log's files are made anew, which is at most about 350 MiB, with one checkpoint and one merge of the heads. A busy node does that at most once in ten minutes. Its effect on latency was not measured.
After three days, a node that is still absent loses the spool's files that it shares with a removed replica, and is sent those groups whole.
