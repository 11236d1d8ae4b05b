# 310. A node whose disk hung on reads kept leading

**Status:** fixed. The test is `a_node_whose_reads_hang_hands_its_groups_over_and_no_other_is_safe_to_stop`.

**Found by:** an independent test of the store.

## How it showed

Its 40 of 120 groups answered nobody for as long as the fault lasted. `status` said healthy, and `safe-to-stop` approved a stop that ended all service.

## Cause

Nothing timed a read. The only signs of strain were a full write buffer and compaction debt, and appliers that wait for reads cause neither.

## Fix

The control thread samples the reads that wait for RocksDB. One that has waited for 3 s strains the store, and after 10 s the store has stalled. Its node then hands over, and its copies count for no stop. See [the design](../142-judging-by-progress.md).

## Cost

Two plain stores for each read that may need the disk, and for each step of a scan. One read that hangs takes all leaderships from its node. A disk that is never read is not known to hang.
