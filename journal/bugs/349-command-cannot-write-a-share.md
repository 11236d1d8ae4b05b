# 349. With the manual's two users, one node that could not write failed every backup

**Status:** fixed. The test is `the_group_may_add_to_a_folder_that_a_node_made_if_the_commands_umask_says_so`.

**Found by:** an independent test of backups, on b7620627.

## How it showed

Each backup failed with "Permission denied" when the command took over a node's share.

## Cause

A node made the folder `parts` under its own umask, so the group could not add to it.

## Fix

That folder takes the permissions of the backup's own, which the command made.

## Cost

None.
