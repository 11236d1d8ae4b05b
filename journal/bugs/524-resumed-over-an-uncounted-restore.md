# 524. A backup could be resumed over a restore by 0.3.0

**Status:** fixed. The test is `a_backup_is_not_resumed_once_the_last_release_has_restored_into_its_cluster`, in `scripts/test long upgrade`.

**Found by:** reading.

## How it showed

A backup of an empty cluster of 0.3.0 was interrupted, that release restored into the cluster, and `--resume` succeeded. The earlier slices were empty and the later ones held the other cluster's ledger.

## Cause

The fix of bug 351 replaced the check for data in an empty cluster's backup by the map's count of restores, which nodes of 0.3.0 do not keep.

## Fix

A backup of a cluster that was empty after its time was chosen fails if it meets a key. History alone does not count, so bug 351 stays fixed.

Also, a plan that 0.3.0 wrote has no count, and was taken to mean none. So it could not be resumed in any cluster that this release had restored. It now goes by the present count. That part has no test.

## Cost

An empty cluster is listed twice.
