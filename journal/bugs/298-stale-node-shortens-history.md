# 298. A node that was cut off gave a backup an old `history keep`

**Status:** fixed. The test is `a_node_that_is_cut_off_gives_its_old_setting_to_no_backup_and_no_operator`.

**Found by:** an independent test of backups.

## How it showed

A backup that began after `history keep 30d` held the earlier setting, and the restored cluster deleted history. `history keep` could print the old setting, and shorten without asking.

## Cause

Both believed the first node that answered, which answered from its own map.

## Fix

`Admin.GetRetention` and `BeginBackup` answer only from a map that the metadata group has confirmed since the call began. The commands ask three nodes at a time. Where every node is of 0.3.0, none can confirm its map, and the command is as before. See [the design](../136-facts-in-the-map.md).

## Cost

A backup and `history` now need a majority of the metadata group as they begin. They do not if that group has no copy left.
