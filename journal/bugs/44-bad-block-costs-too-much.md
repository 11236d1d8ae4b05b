# 44. One bad block filled the disk, cost the whole store, or condemned every later copy

**Status:** fixed. See "Limits".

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

A file's filter also names the copies that it holds, and a detour keeps out of the files that hold nothing of its copy.

**A damaged file is salvaged** (`state/salvage.rs`). The store reads which copies have a record, current, shelved or on its way in, and leaves out those that are durably listed as garbage. The file is then rewritten in its own level,
through a reader that seeks each of those copies and stops at its end (`state/tables.cc`). Nothing between them is read, so it does not matter where the bad block lies. Every key and deletion of a wanted copy is kept, or else the rewrite fails and changes nothing.

**The copies that fail it are replaced** (`scrub/vacate.rs`). The node has their groups scrubbed out of turn, whatever their size and however much room there is. The scrubber condemns only a copy that it cannot read either, and never a group's last.

Salvage took the place of two earlier parts. One had a compaction's filter skip the old copy, which needed a readable value of it ahead of the bad block. The other dropped the file with all others in its range,
and so, once room was short, had every small copy in that range replaced. That could take days, and left out large groups.

## Limits

A copy that has keys in a damaged file, and begins or ends next to the bad block, is still replaced. Nothing can tell that the block held none of its keys.

The file stays for as long as a copy that cannot be read from it is wanted: while its group has a node down or no readable copy, or while it is shelved or half received. The runs beneath it then free only whole copies.

## Test

`runs_above_a_damaged_level_are_still_merged_for_room`, `a_bad_first_block_does_not_cost_the_whole_store` and `a_bad_last_block_does_not_cost_the_copies_that_replace_its_own`. Each fails without the fix.

So do `what_a_damaged_file_holds_of_destroyed_copies_is_freed`, `runs_beneath_a_bad_block_are_merged_again_once_its_copy_is_replaced` and `a_bad_block_does_not_cost_a_copy_whose_neighbours_share_its_file`, without the later parts.

For salvage: `a_file_whose_first_block_is_bad_is_freed_of_that_copy`, which was expected to fail, `a_file_whose_first_block_is_bad_goes_once_the_copies_in_that_block_have` and
`a_file_goes_with_the_copies_that_cannot_be_read_wherever_it_is_damaged`, which compares the rest with a model. `a_damaged_file_is_rewritten_with_the_copies_that_are_arriving` guards what is kept.
On real nodes there is `a_file_whose_first_block_is_bad_leaves_a_disk_that_is_short_of_room`.

The random test also passed 240 more seeds. On three real nodes under puts, deletes and kills, a bit was flipped in a file of two nodes at once, fourteen times: in its first block, its last kilobyte, or anywhere.
Every file went, every key read back right, and the scrubber found no dispute. The first reproduction held twice more.

## Cost

A scan that needs the detour lists all files. A file that cannot be opened at all is [bug 148](148-bad-footer.md), whose cost in C++ this shares.

Each filter has one more key for each copy in its file. Files of earlier builds have none until they are merged.

Each try at a salvage holds up flushes while it reads the records of all copies, and then seeks once for each copy in the file's range. That was not measured on a full node.
RocksDB's check that a compaction has read every entry is left out for that one rewrite.

## Review

All of this was before salvage. The later parts are the filter that skipped and the filters of copies, and the fourth is the dropping of a whole range.

The first review was of the first part alone. The trial under [bug 43](43-bad-block-stops-flushes.md#review) found no wrong scan, and the reproduction held. Two tests, which pass now, showed what was left:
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

### Of salvage

A tester found no lost key and no wrong answer. Four real nodes ran under puts, deletes, moves and kills. Half of the groups had their copies compared with a model throughout, and the rest had their histories checked.

| Damage to tables of data | Files | Outcome |
|---|---|---|
| A bit flipped on one, two or all nodes, and put back within 7 s of the start | 3,175 | 5,152 copies equalled the model |
| The same for 12 s, in every file that 670c927 had written, as all nodes were upgraded | 108 | 740 copies equalled it |
| Lasting, on one node at a time | 73 | All copies equalled it, and each file went within about 35 s |
| Lasting, on two nodes at once, with another node away for 14 s | 15 | All copies equalled it. Two files were still there after two minutes |

The last row was repeated three times, with a build that names the copies in the way. In two of those, files stayed for shelved copies, as "Limits" says. The operator's guide now says so too.
In the third, the two damaged nodes had also taken writes that a sound one had missed, and 17 of 48 groups then refused to serve. That is damage to a majority, and `status` reported it. It was not tried further.

Salvage drops any copy that has no record. So a trial build looked for one in every file at each purge, under the faults of the third row. It found none in 71 purges.
It also trusts a file's filter where a seek fails. With all blocks of a file of 18,000 small copies zeroed, every one was in the way, and no scan took one for empty.
A byte was also flipped at 280 random places of a file with deletions, and put back after a try at salvage. No key was lost or returned.

Faults were then planted in salvage itself:

- Without it, the first three of its tests above fail.
- **`a_damaged_file_is_rewritten_with_the_copies_that_are_arriving` guarded nothing.** It passed with such copies dropped, since it damaged another file. It is mended, and now fails then.
- The new `no_key_is_lost_or_returns_whichever_part_of_a_file_was_bad_during_a_salvage` fails if deletions are dropped, or a failed read is taken for a copy's end. The comparison with a model caught neither.
