# 935. No backup could be made once every key had been deleted

**Status:** fixed. No release had it.

**Found by:** a second reading of [backups of differences](../330-backups-of-differences.md), before they were merged.

## How it showed

A cluster was backed up, and then lost its last key but kept its history. Each later backup without `--full` failed, and said that a restore might be filling the cluster.

## Cause

A backup of an empty cluster must find no key. It asked each block's count of keys, and an earlier block still counts those that have gone since.

## Fix

A backup of an empty cluster builds on no other.

## Test

`a_cluster_whose_keys_have_all_been_deleted_is_backed_up`.

## Cost

Each backup of such a cluster stores all of its history.
