# 162. Small groups that arrived one at a time made a nearly empty node count as full

**Status:** fixed.

**Found by:** a tester of the disks, on real processes.

## How it showed

With a limit of 1,024 open files, quiet groups were moved to one node, one at a time. The 257th move stuck, and the node refused new data as full, with 0.9 MB in its tables, also after a restart. No data was lost.

## Cause

Each arrival put a few tiny files straight into the bottom run. Merges go by runs and bytes, so none came for them, and the tables used up their share of the descriptors.

## Fix

Once the tables have half of that share, a compaction thread with no merge due joins four or more neighbours of the bottom run that together fit in one file (`store/state/compaction/join.rs`).

## Test

`small_groups_that_come_one_at_a_time_do_not_make_a_store_full`

## Cost

None below a quarter of the limit on open files. Above it, at most one file's worth is rewritten for every three files that are saved.

## Review

The first case now passes: 400 moves left 185 tables. About 170 small groups were moved to a node whose limit had been lowered to 240, through 38 power cuts, and about 200 among four such nodes, through 28, under writes and deletes. No key was lost or came back, and all copies ended equal to an exact model.

A twin of [bug 157](157-files-that-share-a-key.md) was found by reading, and not shown on real processes. A stretch could begin or end with a file that shares a key with a damaged one.
Its join would have failed for as long as that file stayed, and no other been tried. Such a file is now passed over: `a_file_that_shares_a_key_with_a_damaged_one_is_not_joined`.

Another tester read that change, and found no fault: the whole chain of files that share keys with a damaged one is passed over, so no stretch can be widened into it. It was not attacked on real processes.
