# 577. Until the first backup after `restore --take-over`, the replaced cluster can take the series back

**Status:** open. Its expected failure is `a_replaced_cluster_is_refused_before_its_heirs_first_backup`.

**Found by:** an independent test of backups, on real processes, in three runs of three.

## How it showed

The old cluster was stopped for the restore, booted again, and was backed up before the new one. That backup succeeded and became the latest, without the new cluster's payment. The new cluster's backup was refused, and named a file to make.

## Cause

`obstacle` in `succession.rs` looks only for the candidate's own heir file, so the cluster of the latest backup is never refused. See [bug 138](138-abandoned-heir.md).

## What was tried

No fix was tried. One would refuse the latest backup's cluster once that backup has another heir.
