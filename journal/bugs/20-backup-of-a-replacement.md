# 20. A backup of the replacement cluster became the latest

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

The schedule fired between `init` and `restore`, or during the restore. `restore` then succeeded with no keys, or with a third of them.

## Cause

`backup` looked neither for an unfinished restore nor at whose series it was adding to.

## Fix

Before it writes anything, `backup` refuses a cluster that has a restore's bookmark, and an empty one if the series is of another cluster.
If the cluster was empty and has keys by the time it is read, the backup fails, since a restore may have begun. `--verify` and `restore` refuse an older backup that holds the bookmark.

A cluster that is not empty is refused too, unless the latest complete backup is its own, or `restore` has recorded it as an heir, by an empty file in the restored backup's folder (`backup/succession.rs`).
That record lapses once another cluster's backup follows the heir's own. The plan says whether the cluster was empty, so that `--resume` knows.

## Test

These fail at 7c70588: `a_new_cluster_joins_a_series_only_once_it_has_been_restored`, `a_cluster_that_is_being_restored_is_not_backed_up`,
`a_backup_of_an_empty_cluster_does_not_take_in_part_of_a_restore_that_begins_meanwhile`.

## Cost

Each backup first lists accounts until it finds one. A backup during a new cluster's very first writes may fail, and has to be run again.
`restore` writes one file to the location. If it cannot, or read a copy, or was of version 0.2, the new cluster's backups to that series are refused until the operator makes the file that the refusal names.
Plans have one more field, `was_empty`, and the format is still 1.

## Review

The first fix was broken in three ways, and each is now fixed, with tests in `backup_series.rs` that failed before.

- One write by an early client let the replacement's backup become the latest, and so could a cluster that had been replaced:
  `a_new_cluster_that_a_client_has_written_to_does_not_take_over_a_series`, `a_cluster_that_was_replaced_does_not_hide_the_backups_of_its_heir`.
- `--resume` completed a backup that had begun on the empty cluster, with a part of the restored ledger: `a_backup_of_an_empty_cluster_is_not_resumed_once_a_restore_has_filled_it`.
- A bookmark that came and went during a backup left one that was reported complete, and that `restore` refused. A backup whose plan has `was_empty` now has such keys left out:
  `a_bookmark_that_comes_and_goes_during_a_backup_does_not_spoil_it`.

A client that may write could still stop backups by a key in the bookmark's account. That is [bug 89](89-writer-blocks-backups.md).
A backup that was paused while its cluster was replaced at the same addresses failed, as it should.
