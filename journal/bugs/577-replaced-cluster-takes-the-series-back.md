# 577. Until the first backup after `restore --take-over`, the replaced cluster could take the series back

**Status:** fixed. The tests are `a_replaced_cluster_is_refused_before_its_heirs_first_backup` and `a_replaced_clusters_running_backup_hides_nothing_whenever_it_gets_its_id`.

**Found by:** an independent test of backups, on real processes, in three runs of three.

## How it showed

The old cluster was stopped for the restore, booted again, and was backed up before the new one. That backup succeeded and became the latest, without the new cluster's payment. The new cluster's backup was refused, and named a file to make.

## Cause

Each cluster worked out for itself whether it owned the series, from the latest backup and its own file in `heirs/`. So the cluster of the latest backup was never refused. See [bug 138](138-abandoned-heir.md).

## Fix

A series has [one owner](../171-one-owner-for-a-series.md), which numbered files name.

## Cost

Each check lists one more folder. To give a series to a cluster by hand, an operator writes its name into a file, where an empty file did before.
