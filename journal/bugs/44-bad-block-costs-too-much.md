# 44. One bad block filled the disk, cost the whole store, or condemned every later copy

**Status:** fixed in part. See "What is left".

**Found by:** the review of commit 7c70588.

## How it showed

With one flipped bit, 200 MiB of overwritten data took 877 MiB of disk, and writes stopped. A bad first block of a file had the whole store set aside at start-up.
A bad last block failed the reverse scans of every later copy.

## Cause

The planner merged for room only into the bottom, so a damaged level turned that off for all runs above it. And RocksDB's iterator reads one block of every run, even far outside its bounds.

## Fix

A damaged level now serves as the bottom for the runs above it (`state/compaction/plan.rs`).

A scan that fails is taken up again, from where it was, by an iterator that skips every file which cannot hold its range (`state/detour.rs`). Requests, snapshots and start-up all scan that way.
If that fails too, the error stands.

A merge whose error names no file now marks its inputs as damaged, where it ended the process. That was found by reading, and has no test.

Two more parts came later.

- **The file is rewritten once the copy with the bad block has been replaced.** At that copy's first key, the rewrite seeks past it (`state/compaction/steering.rs`). Only a copy that is
  durably listed as garbage is passed over, so nothing that a live copy has deleted or overwritten can come back. The new file is sound, and merges go through its level again.
- **A file's filter also names the copies that it holds,** and a detour keeps out of the files that hold nothing of its copy.

A fourth part deals with a file that this rewrite cannot get through.

- **It is dropped unread once no wanted copy lies within its range of keys** (`state/stuck.rs`). RocksDB drops all other files within that range with it. So the store first reads which copies have a record, current or on its way in, and lets no file in meanwhile.
- **If room is short, the node has the copies in that range replaced,** one at a time (`scrub/vacate.rs`). A new copy has a higher number, and so lies beyond it. The group's three copies must first be found equal.
  The old one is condemned only for this boot, and is kept whole until the new one is in place.

## What is left

The rewrite needs a readable value of the old copy ahead of the bad block, and must land on a readable block. So it fails if the bad block is that copy's first in the file, or may also hold keys of a live copy.
That is rare in a large run, and usual in the file of a flush, where a block holds many groups. While there is room such a file stays, the runs beneath it free only whole copies, and its copies count in `cleanups_pending`.
`a_file_whose_first_block_is_bad_is_freed_of_that_copy` shows that, and is expected to fail. It stays even when room is short if a copy in its range is larger than an eighth of the reserve, since another might not fit beside that.

RocksDB can drop a file unread only together with all others within its range of keys, which for a flush is the whole store. To forge an empty block, or an edit of the manifest, was judged a greater risk to the data than the space is worth.
A made-up key just ahead of the file, at which a rewrite could skip, cannot be brought to the file's level without a read of the bad block.

A copy that has keys in a damaged file, and begins or ends next to the bad block, is still replaced. Nothing can tell that the block held none of its keys.

## Test

`runs_above_a_damaged_level_are_still_merged_for_room`, `a_bad_first_block_does_not_cost_the_whole_store` and `a_bad_last_block_does_not_cost_the_copies_that_replace_its_own`. Each fails without the fix.

So do `what_a_damaged_file_holds_of_destroyed_copies_is_freed`, `runs_beneath_a_bad_block_are_merged_again_once_its_copy_is_replaced` and `a_bad_block_does_not_cost_a_copy_whose_neighbours_share_its_file`, without the later parts.

For the fourth: `a_file_whose_first_block_is_bad_goes_once_no_wanted_copy_is_within_its_range`, and on real nodes `a_file_whose_first_block_is_bad_leaves_a_disk_that_is_short_of_room`.

## Cost

A scan that needs the detour lists all files twice. RocksDB tells a filter no table's name, so tables outside the range are told apart by their counts of entries and deletions. A file that cannot be opened at all is not skipped,
which is [bug 148](148-bad-footer.md).

Each filter has one more key for each copy in its file. Files of earlier builds have none until they are merged.

RocksDB's C interface lets no filter skip, so the store now has seventy lines of C++, which are compiled against RocksDB's headers. The speed of compaction with them was not measured.

The range of a small flush may hold every copy on the node. To replace them takes about a second each, so days on a full node, and each group that it leads changes its leader twice. To replace the disk is then quicker.

## Review

This was of the first part alone. The trial under [bug 43](43-bad-block-stops-flushes.md#review) found no wrong scan, and the reproduction held. Two tests, which pass now, showed what was left:
`what_a_damaged_file_holds_of_destroyed_copies_is_freed` and `a_bad_block_does_not_cost_a_copy_whose_neighbours_share_its_file`.
A copy whose keys begin just after a bad block, in the same file, was also seen to be condemned.

The later parts had a review of their own. `no_key_returns_or_goes_missing_as_a_damaged_file_is_rewritten` flips a byte at random in one of several runs, destroys copies, writes on and restarts.
It compares every other copy with a model, by lookups, by scans in both directions and through a snapshot, which is what digests and backups read. It passed 96 seeds, of which half
had their first files written without the filters of copies, as earlier builds wrote them. Of 89 starts that found the damaged file, 79 were rid of it within seconds. The rest of this bug was not closed.

A fresh clone that compiled RocksDB itself, unoptimised, linked the C++ and passed the test of bug 102. RocksDB is compiled with type information and `steering.cc` without, which a comment had wrong.
That is harmless, since with `NDEBUG` RocksDB never asks for a type.

The fourth part was tried on three real nodes, of which two were short of room. Under puts and deletes, the first block of a file was damaged on both at once, again and again, while one, two or all nodes were killed at random.
Each write also read its keys back, and at the end an export and all copies were compared. In three runs, with 92 damaged files, no key was lost and none returned. One file was damaged just before the end. Of the rest, all but two were gone within 25 s.

- One stopped all cleanup on its node. That is [bug 157](157-files-that-share-a-key.md).
- The other had in its range a snapshot that a restart had broken off. That is kept for ten minutes, in case it is resumed, unless the disk stays full for 4 s. The file went once it had.
