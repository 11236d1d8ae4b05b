# 90. The data directory and the audit log were readable by all

**Status:** fixed.

**Found by:** the review of commit 7c70588, as a suspect. A developer then reproduced it.

## How it showed

Under the usual umask, any user of the machine could read the ledger's files and `audit.jsonl`. Only the systemd unit closed them.

## Cause

Both were made with the default mode.

## Fix

A node makes its directory with mode 700, and a new audit log with 640. At each start, once it knows the directory for its own, it takes away what other users may do there. It leaves the group's rights alone.
The umask is not changed, since a backup's parts must be readable by whoever runs the command.

## Test

`the_data_directory_and_the_audit_log_are_closed_to_other_users`.

## Cost

A program of another user that collects the audit log must be in the directory's group, and that group be let in.

## Review

The systemd unit already made its directory with mode 700, and the tests of `up` and of backups pass. Missing parents of the data directory are made with mode 700 too, so nodes of two users need their common parent made beforehand.
The test was not run without the fix.
