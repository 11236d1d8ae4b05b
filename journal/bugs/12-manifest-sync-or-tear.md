# 12. One failed sync of the manifest, or one torn record, cost the whole store

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

Three nodes each had one sync fail. At their next start all three set their data aside, and confirmed balances were gone. A node whose last record had lost a sector did the same.

## Cause

After a failed sync RocksDB unlinked the tables that the record adds, though the record was in the file. And it forgives a last record that is short, but not one that fails its checksum.

## Fix

A listener ends the process as soon as a write to the manifest fails, before RocksDB undoes anything (`state/listener.rs`).

At start-up the manifest is cut back to its sound records, if the log has vouched for nothing beyond them (`state/manifest.rs`). That rests on [bug 2](02-lost-ingestion.md).
If the log has, the store is damaged, and is set aside before RocksDB can delete the tables of the lost records.

## Test

`a_failed_sync_of_the_manifest_costs_only_a_restart` and `a_torn_write_to_the_manifest_costs_nothing`. Both fail without the fix.

## Cost

Start-up reads the manifest twice, a few megabytes at most. We now read RocksDB's framing of records and one field of them, which an upgrade of RocksDB must keep.
Damage to a last flush that no commit has followed now passes for a torn write, and the log is replayed in its place.
A record that version 0.2 tore still costs the store, since its log cannot show that nothing rests on that record.

## Review

**Broken twice, and fixed.** The cut was unsafe beside a log of version 0.2: see [bug 2](02-lost-ingestion.md#review).

And a [verdict on a copy](14-damaged-copy-returns.md) is in no log, so a store that lost its last flush lost the verdict unnoticed. `Admin.Condemn` now also waits for a commit that vouches for that flush,
which costs one sync. Test: `a_state_store_from_before_a_verdict_is_reported`, which fails without that.

The reproductions held, and so did `chaos` with power cuts and failed syncs.

A later tester aimed faults at each system call of a change of manifest, on three real nodes with ext4 and XFS on emulated disks that tear unsynced writes. There were 60 faults at roll-overs under load, and about 150 at starts.
Most were power cuts, and the rest were kills or failed calls that a cut then followed. No directory was set aside, and every answer and every copy was right.
Disks that ran out of inodes, up to four of four at once, only stopped their nodes until some were freed, though `No space left on device` was all the warning that they gave.
