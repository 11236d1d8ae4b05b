# 309. A restore brought back changes that had been expired

**Status:** fixed. The test is `a_restored_cluster_finishes_an_expiry_that_was_acknowledged_before_its_backup`.

**Found by:** an independent test of backups.

## How it showed

A backup just after `history expire` held changes that the nodes had yet to delete. The restored cluster kept them for good.

## Cause

A backup's plan had no place for the time of the expiry.

## Fix

The plan holds the confirmed retention, and the edit that ends the restore puts it into the new map. See [the design](../136-facts-in-the-map.md).

## Cost

None in speed. The backup's files still hold what the nodes had yet to delete, and the new cluster takes a moment to delete it, as the old one did. Its feed refuses those changes at once.
