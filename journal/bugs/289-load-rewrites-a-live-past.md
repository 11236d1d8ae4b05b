# 289. A live cluster took a restore's `Load`

**Status:** fixed. The test is `a_cluster_that_is_not_being_restored_takes_no_write_with_a_restore_epoch`.

**Found by:** an independent test of roles and limits.

## How it showed

One `Load` from an admin put money into a group that had had no write. Final statements and an earlier trial balance changed, and the feed had no change for it.

## Cause

Only the command knew whether a restore was under way. The node checked the role, and the group only that it had no change of its own.

## Fix

The map says whether a restore is unfinished, and a node refuses any request with a restore epoch unless its map does. An admin can still begin a restore by hand, but that is an audited change, which voids every cursor and stops all cuts. See [the design](../136-facts-in-the-map.md).

## Cost

A restore needs cluster version 10, and this release's command. That of 0.3.0 is refused at its first write. A quiet write pays nothing new but one test of an empty list for each batch.
