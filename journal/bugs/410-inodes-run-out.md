# 410. A node that ran out of inodes exited, with no `BUSY` first

**Status:** fixed. The test is `a_disk_with_few_inodes_takes_deletes_but_no_new_data`.

**Found by:** [a check of suspects](../checks/suspects.md).

## How it showed

Nodes whose disks had a few inodes left took writes until a file could not be made, and exited with 74.

## Cause

The disk's room was measured in bytes alone.

## Fix

With under 2,048 inodes left, each stands for a 512th of the reserve, and the free space is no more than that. So everything stops in its usual order, and the log says that it is for inodes.

## Cost

Writes are refused with 511 inodes still free, and `disk_free_bytes` then shows less than `df` does. Another program that takes the very last inodes or bytes still stops the node.
