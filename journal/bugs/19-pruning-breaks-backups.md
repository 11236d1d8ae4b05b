# 19. Freeing space as documented made later backups unrestorable

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

A scheduled backup ran beside a full one. The full one was verified and the folders before it deleted. The latest backup then lacked parts.

## Cause

A backup passed over an unfinished full backup and referred to parts from before it. Each later backup inherited those references.

## Fix

No backup reuses an extent from a folder before the latest plan that is full, finished or not, or that cannot be read (`backup/series.rs`).
A plan may be written late, so each backup looks at the others again after writing its own. A full one that finds a later one which may have missed it takes a new id.
Just before the manifest it checks every index and part again, so one whose folders were deleted under it fails.

## Test

These fail at 7c70588: `what_comes_before_a_full_backup_can_be_deleted_though_another_ran_beside_it`,
`a_full_backup_whose_plan_was_late_comes_after_those_that_could_not_see_it`, `a_backup_is_not_complete_if_what_it_refers_to_was_deleted_meanwhile`.

## Cost

A backup beside a full one copies what that has yet to copy. Each backup reads the plans back to the latest full one twice, and looks up each part once more.
A full backup that takes a new id leaves a folder with only a plan. Plans have one more field, `floor`, and the format is still 1.

## Review

Four commands at a time, full, incremental and resumed, were paused, woken and killed at random for 100 s, with pruning after each full one. Over 500 completed, and each that was to be kept verified. It held.
