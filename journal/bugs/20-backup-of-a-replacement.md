# 20. A backup of the replacement cluster became the latest

**Status:** fixed.

## How it showed

The schedule fired between `init` and `restore`, or during the restore. `restore` then succeeded with no keys, or with a third of them.

## Cause

`backup` looked neither for an unfinished restore nor at whose series it was adding to.

## Fix

Before it writes anything, `backup` refuses a cluster that has a restore's bookmark, and an empty one if the series is of another cluster.
If the cluster was empty and has keys by the time it is read, the backup fails, since a restore may have begun. `--verify` and `restore` refuse an older backup that holds the bookmark.

A new cluster that clients have written to, with no restore, cannot be told from one that was restored. It may still add to the series, so the manual now says to stop the schedule.

## Test

These fail at 7c70588: `a_new_cluster_joins_a_series_only_once_it_has_been_restored`, `a_cluster_that_is_being_restored_is_not_backed_up`,
`a_backup_of_an_empty_cluster_does_not_take_in_part_of_a_restore_that_begins_meanwhile`.

## Cost

Each backup first lists accounts until it finds one. A backup during a new cluster's very first writes may fail, and has to be run again.
