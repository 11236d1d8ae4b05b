# 02. A replica that came as a snapshot could come back empty, and answer

**Status:** fixed.

**Found by:** the review of commit 7c70588.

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
If the manifest of a directory that the older release left has lost whole records, or `state/` is older, a copy that it received is covered only from the first start of this one. Speed was not measured: an ingestion holds a RocksDB snapshot while it lasts, and writes nothing more.

## Review

**Broken, and fixed.** A cluster of version 0.2 was stopped after a move, one bit of a manifest's last record was flipped, and this version was started. Twenty balances read as missing.
The old log vouches only for flushes, so the fix of [bug 12](12-manifest-sync-or-tear.md) cut the record off, even for damage that version 0.2 had noticed.

The log's numbers now begin at 2^48, so that an old count can be told from them, which adds up to six bytes to a commit. Beside an old log only a record that is really cut short is forgiven, and one
whose length is damaged is found by its checksum. Both flips now have the store set aside, and the balances are right. Test: `a_log_of_the_earlier_release_lets_no_damage_pass_for_a_tear`.

The reproductions held, and so did `chaos` with power cuts, failed syncs, wipes and rollbacks.
