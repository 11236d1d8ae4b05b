# 44. One bad block filled the disk, cost the whole store, or condemned every later copy

**Status:** fixed in part. What is left is under "Cost".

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

## Test

`runs_above_a_damaged_level_are_still_merged_for_room`, `a_bad_first_block_does_not_cost_the_whole_store` and `a_bad_last_block_does_not_cost_the_copies_that_replace_its_own`. Each fails without the fix.

## Cost

A scan that needs the detour lists all files twice. What the damaged run and the older ones hold is still not freed until the disk is replaced, but it no longer grows.

RocksDB tells a filter no table's name, so tables are told apart by their counts of entries and deletions. A damaged file is not skipped if it has the same counts as one that the scan needs,
if it cannot be opened at all, or if its keys lie on both sides of the range. The scan then fails as before, and gives no wrong answer.

## Review

The trial under [bug 43](43-bad-block-stops-flushes.md#review) found no wrong scan, and the reproduction held. Two tests that are expected to fail show what is left:
`what_a_damaged_file_holds_of_destroyed_copies_is_freed` and `a_bad_block_does_not_cost_a_copy_whose_neighbours_share_its_file`.
A copy whose keys begin just after a bad block, in the same file, was also seen to be condemned.
