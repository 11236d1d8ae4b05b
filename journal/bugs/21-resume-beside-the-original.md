# 21. `--resume` beside a slow first command ruined the backup

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

Both commands reported success, and `--verify` found an index that was not the one in the manifest.

## Cause

Each command overwrote the other's indexes, and wrote a manifest with its own checksums. An error in reading a file also counted as its absence.

## Fix

Plans, indexes and manifests are written only if they do not exist, and a command that comes second takes the checksum of the first's. `--resume` stops at a file that it cannot read,
and first tests that the store honours the condition.

The command that completes a backup also syncs its folders, whoever made the names in them, and those above them. A new location's own name had never been synced.

## Test

These fail at 7c70588: `a_backup_that_was_resumed_is_not_spoilt_when_its_first_command_wakes`,
`a_backup_in_s3_is_resumed_beside_its_first_command_only_by_conditional_writes`, `the_name_of_a_new_location_is_synced`. The last watches the syncs, and cuts no power.

## Cost

A directory without hard links, or a bucket that rejects conditional writes, can no longer take backups. One that ignores the condition can, but not `--resume`.
A damaged index is no longer redone by `--resume`: begin a new backup. A resumed backup has an empty file, `probe`.

## Review

`--resume` ran among the racing commands of [bug 19](19-pruning-breaks-backups.md). Against S3, 15% of requests were picked for a fault: 503, 403, 409, a cut body, or an error or no answer after the write had been made.
Every backup that was reported complete verified. It held.
