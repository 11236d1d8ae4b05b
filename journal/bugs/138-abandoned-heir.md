# 138. A cluster that was restored and abandoned could take a series of backups back

**Status:** fixed.

**Found by:** a tester of the operator's tools, on real processes.

## How it showed

A backup was restored into B, as a drill, and then into C, which took writes and was backed up. A backup of B was then accepted. From there on `restore` gave B's stale ledger, and C's backups were refused.

## Cause

The file that marks a restored cluster, from [bug 20's fix](20-backup-of-a-replacement.md), counted however many backups of other clusters came after it.

## Fix

`restore` leaves that file beside the series' latest complete backup, whichever it restored. It lapses once another cluster has completed a later one (`succession.rs`).

## Test

`a_cluster_that_was_restored_and_abandoned_does_not_take_the_series_back`.

## Cost

If the old cluster completes a backup after the restore, the new one's is refused. So is the first backup of a cluster that an earlier build restored from an older backup. The refusal names the file to make.
Of two restored clusters, the first that is backed up gets the series, and the other is refused.

## Review

The reproduction passes. Of two heirs whose backups overlapped, only one completed its own, and the other was refused with the file to make.
That winner can be the abandoned cluster, if it completes a backup before the real one's first. `restore` then gives the ledger as it was restored, and the real cluster's backups fail aloud. Nothing in the series says which is the real one.

That limit was judged again later. It loses no confirmed backup: none is changed or deleted, and each can be restored by `--id`. Nor does `restore` give anything but what the latest complete backup holds.
It takes an operator who runs `backup` on the abandoned cluster, at the real one's location, and the real one's next backup then fails and names the file that gives it the series back.
No rule could do better, since a drill and a real recovery are the same commands and leave the same files. [The manual](../../docs/operating/backup.md) now says how to run a drill.
But two backups that overlapped could both be confirmed, with the real one hidden. That is [bug 169](169-overlapping-backups.md).
