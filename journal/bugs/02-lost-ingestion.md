# 02. A replica that came as a snapshot could come back empty, and answer

**Status:** fixed.

## How it showed

After one flipped bit in `state/MANIFEST`, or with a `state/` from before a move, the node started without a complaint. Adding 1 to a balance of 1000 gave 1.

## Cause

The log vouched only for flushes. An incoming copy enters RocksDB by an ingestion of its own, which was not counted, so the store could lose it while the log still named the copy.

## Fix

Every ingestion now takes one of RocksDB's sequence numbers, and each commit of the log holds the latest (`state/history.rs`). RocksDB stores that number in the same record
of the manifest as the files. A store that is behind its log is damaged, and is set aside and rebuilt.

A counter of our own was the other choice. It would have added a tiny run for each ingestion, and a wave of moves makes up to twenty a second.

## Test

`a_state_store_from_before_a_copy_that_the_log_names_is_reported` and `no_damage_to_the_manifest_empties_a_copy_that_the_log_names`. Both fail without the fix.

## Cost

Format: the record that each flush writes has version 2 (`tests/samples/stamp-2`). Older directories are read, and the older release refuses a newer one instead of taking it for damage.
A copy that the older release received is covered only from the first start of this one. Speed was not measured: an ingestion holds a RocksDB snapshot while it lasts, and writes nothing more.
