# 157. A bad block beside a sound file stopped all cleanup for good

**Status:** fixed.

**Found by** a tester of bug 44's fix, on real processes.

## How it showed

A byte was flipped in a file on a node that was short of room, under load. The damaged copy was replaced, but after that no copy was cleaned up on that node, through six restarts.
Its disk stayed full most of the time, with 120 MiB of files for 15 of data. This was one of eight files that were damaged in that way. No data was lost.

## Cause

Where a snapshot has kept two versions of a key, a merge may end a file between them. RocksDB then rewrites or drops both files, or neither.

So the rewrite of the sound file failed at its neighbour's bad block. A purge gives up only on a file that is itself damaged, and so tried that one for ever. The step that frees what snapshots have kept did the same.
Nor could the damaged file be dropped by its own range of keys.

## Fix

A purge treats files that share a key as one (`bound_to`, in `state/compaction/step.rs`): in what it rewrites, in what counts as damaged, and in the range that must be vacant before it is dropped.
The other step passes over a file that is bound to a damaged one.

## Test

`a_sound_file_that_shares_a_key_with_a_damaged_one_holds_up_no_purge_and_goes_with_it`, whose first purge does not end without the fix.

A node was also started on a copy of that directory. In 30 s it had failed 106 rewrites and freed nothing. With the fix it failed one, and was down to 15 MiB.

## Cost

A few more copies may have to be replaced before a damaged file can go.

## Review

The trial that found the bug was run again with it: see [bug 44](44-bad-block-costs-too-much.md#review).

A second reader ran it once more, with 38 files damaged under 24,000 writes. Every file went within about 20 s, no answer was wrong, and all copies ended equal. One node set its directory aside as damaged, and was rebuilt.
It is not known whether any of those files shared a key. The joining of small tables had [a twin](162-small-tables.md#review) of this bug.

A later tester found tables that share a key by reading the manifests of three real nodes, under overwrites and slow exports. A bit was flipped in one of such a pair, and every copy on that node was then condemned.
In 33 trials of 33 the file was gone, and no cleanup pending, within 11 s. In 22 of them the node had met the damage. No answer was wrong, and all copies ended equal.
