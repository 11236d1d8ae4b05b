# 43. One bad block made flushes fatal

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

One bit of a stored value was flipped, and a client overwrote that key. The node exited with "could not flush the state store", and did so again in every start.

## Cause

To choose a level for a new file, RocksDB seeks its first key in the runs beneath. We took any error from that for a failed write. Incoming copies went the same way.

## Fix

The file is noted as damaged, and the same files are ingested again above its level, in a way that reads nothing at or beneath it (`state/ceiling.rs`).
Of files that overlap within one ingestion, RocksDB puts each above the last. So a pile of tiny files with one key, beyond all others, lifts the real ones, and is then dropped.

Beginning the flush at another key was the other choice. No key would do for a bad first block, or a bad index.

## Test

`a_flush_that_begins_in_a_bad_block_goes_above_it` and `a_bad_first_block_of_balances_stops_neither_incoming_copies_nor_their_snapshots`. Without the fix the first ends the process. The second needs the fix of [bug 44](44-bad-block-costs-too-much.md) as well, and fails without the two.

## Cost

An ingestion that meets the block writes and syncs one tiny file for each level from the bottom to the damaged one. The others cost nothing more.
It rests on how this version of RocksDB assigns levels, which the tests would show to have changed.

## Review

With four bad blocks, one thread kept flushing keys that begin in them. Three others wrote, staged copies and scanned in both directions, beside compaction and through three restarts.
In about 1,500 steps every scan matched a model, and the store stayed under 50 files. The reproductions held.
