# 350. A restore that was interrupted at its very end could not be finished

**Status:** fixed. The test is `a_restore_that_is_interrupted_at_its_very_end_is_finished_though_history_has_expired`.

**Found by:** an independent test of backups.

## How it showed

The command died between the writes that delete its bookmark, and some history then expired. Each later run said that something else had written to the cluster.

## Cause

The mark that the cluster had been checked was deleted before the last write.

## Fix

The bookmark's first key, which goes last, says that all is loaded. A later run then only ends the restore. Nothing expires before that end. See [the design](../136-facts-in-the-map.md).

## Cost

One more write for each restore.
