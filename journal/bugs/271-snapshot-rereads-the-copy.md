# 271. A snapshot that began just before a flush read the rest of its copy again for every window

**Status:** fixed.

**Found by** CI, in which `a_large_group_moves_and_its_disk_space_comes_back` [failed now and then](../checks/release-checks.md#a-move-that-outlasted-its-test).

## How it showed

A move of 200 MiB usually took a few seconds, but sometimes 40 or more. No answer was wrong. The kernel's counters for the sender's threads told the two kinds apart, on a crowded machine:

| | Runs | Reads | MiB read |
|---|---|---|---|
| Before, fast | 12 | 961 to 1,518 | 163 to 263 |
| Before, slow | 12 | 16,115 to 39,575, some cut short by the test's limit | 2,725 to 6,643 |
| After | 36 | 845 to 1,247 | 141 to 211 |

The counters were sampled four times a second, so they miss a thread's last reads.

## Cause

A snapshot keeps the group's unflushed changes in memory, and merges them with the files, a window of 3 MiB at a time. Each window has a new iterator, which was bounded only by the end of the copy.
Once those changes have been flushed, the files hold them too, under a sequence number that is too new for the snapshot. The iterator reads and passes over such keys until it finds one to show.
If there was none, it went to the end of the copy, and the changes then filled the window. So the reads grew with the square of the size: 67 windows of 100 MiB on average.

The test begins its move as soon as it sees table files, and RocksDB gives them their names before it takes them in. So its snapshot often falls just before the end of that flush.

Deleted values between unflushed ones did the same. Comparisons of copies, backups and exports use the same reader. A scan of the current copy was already bounded by its page of changes.

## Fix

A window's iterator ends where the changes alone would fill the window (`furthest_end` in `store/state/window.rs`).

## Test

`a_snapshot_passes_only_once_over_what_was_flushed_after_it_began` and `a_snapshot_passes_only_once_over_deleted_values_between_its_unflushed_ones` count the bytes that are read, and both fail without the fix.
The first read 188 MB for a copy of 34 MB, and now reads 33. `a_snapshot_goes_on_past_more_unflushed_deletions_than_it_reads_at_once` checks that a window which the new bound leaves empty ends nothing.

## Cost

Each window first goes through up to its own size of changes, in memory. Unflushed deletions count towards that, so a great many of them make for more windows.

## Review

A tester read the change, and found nothing wrong. A window ends only after at least one change, so each makes progress, and the next begins at the key that it left out. A detour round a bad block gets the same bounds.

On four real nodes, one writer put and deleted runs of keys in one group: up to 96 MiB of exported values, 150,000 small keys, or 60,000 long ones. Meanwhile the group was scrubbed, backed up and moved 52 times, often with a node killed or paused, and members were away and caught up.
In one of the four runs, blocks of the tables on one node were damaged. All 282 exports that ended well, and four restored backups, equalled a model at the write that they showed. Six exports of the damaged copy failed and said why. No read hung.
The runs did not record which windows ended at the new bound, or whether a cut transfer was resumed or begun again. The three new tests passed 72 runs of 72, four at once.
