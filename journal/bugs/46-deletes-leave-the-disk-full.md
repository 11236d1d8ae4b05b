# 46. Deleting data left the disk full

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

Every key was deleted while one group was read for a backup, and 417 MiB of tables stayed. Deleting 364 MiB of large values among a million small ones freed nothing. Writes never resumed.

## Cause

A merge keeps what an open snapshot can see, and no later merge came back to the bottom run. And the planner valued a deletion at the size of the average entry.

## Fix

While the disk is full, any deletion in a newer run makes the merge into the bottom due. Each bottom file that holds deletions, or several versions of a key, is rewritten
once no snapshot from before them is open (`state/compaction/settle.rs`). Newer snapshots do not hold that up.

## Test

`a_few_large_values_among_many_small_ones_are_freed` and `what_a_snapshot_kept_is_freed_once_it_ends_though_a_newer_one_is_open`. Both fail without the fix.

## Cost

On a full disk, even a few deletes have all the files beneath them rewritten. Nothing changes while there is room.

## Review

The reproductions held. Disks that were filled with deletes of keys that never existed, down to 14 MiB, emptied by themselves.
