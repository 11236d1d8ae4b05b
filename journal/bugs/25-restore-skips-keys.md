# 25. `restore` succeeded with keys missing

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

A client wrote one key, with the backup's own value, before the restore had reached it. `restore` exited 0 without the 101 keys after it.

## Cause

If the first key of a write had its value, the whole write was taken to be in.

## Fix

After an abort, every key of the write must have its value. A client might also add, change or delete a key that no write meets again, so at its end `restore` reads the whole cluster,
and compares the number and a checksum of its keys and values with the backup's (`backup/contents.rs`).

## Test

These fail at 7c70588: `a_restore_does_not_skip_keys_because_a_client_has_written_the_first_of_them`, `a_restore_does_not_succeed_with_a_key_that_the_backup_lacks`.

## Cost

A restore takes longer by one reading of the cluster, as for an export. That was not measured.

## Review

Its reproduction held again, and each restore that took over in the pauses of [bug 24](24-paused-restore.md) left just the backup's keys. Its tests no longer depend on timing.
