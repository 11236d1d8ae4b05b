# 100. `recover` asked for a backup when only the metadata group was lost

**Status:** fixed.

**Found by:** the review of commit 7c70588, as a suspect. A developer then reproduced it.

## How it showed

Every disk of the metadata group was destroyed, and every other group had a copy. `recover` said "1 groups have no copy left, and need a backup". An operator who restored the last one would lose every write since.

## Cause

The command counted the metadata group among the ledger's.

## Fix

It says that the metadata group is gone, and that the nodes hold writes which earlier backups lack. If every account has a copy, it says to back the cluster up now, and restore that.
The metadata group is still not founded anew from the nodes' map. That would be a new clause in the recovery rule, and was not tried.

## Test

`a_ledger_that_has_lost_only_the_metadata_group_goes_whole_to_a_new_cluster`, which follows that advice and compares every key.

## Cost

None.

## Review

Its test fails if the metadata group is counted again. Nothing else was found, by reading.
