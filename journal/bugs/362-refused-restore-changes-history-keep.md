# 362. A restore that was refused had already raised `history keep`

**Status:** fixed. The test is `a_restore_that_is_refused_changes_no_setting`.

**Found by:** an independent test of the operator's tools.

## How it showed

`restore` refused a cluster that had the history of a deleted key, and left it with the backup's setting.

## Cause

The command raised the setting after its first glance at the cluster, and before its full check.

## Fix

The cluster takes the backup's retention in the edit that ends the restore. Nothing expires until then. See [the design](../136-facts-in-the-map.md).

## Cost

None.
