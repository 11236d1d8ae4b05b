# 424. With syncs of 1.5 s no backup could begin

**Status:** fixed. The test is `a_backup_begins_though_every_sync_takes_seconds`.

**Found by:** an independent test of backups and upgrades.

## How it showed

Every `backup --timeout 50s` ended with "no node answered", while payments and exports worked.

## Cause

`BeginBackup` had a fixed limit of 2 s, and since the fix of bug 298 it waits for the metadata group.

## Fix

The call uses the code of the command's other calls to any node, which asks one more node every 2 s, and gives each the command's timeout. Its own loop is gone.

## Cost

None.
