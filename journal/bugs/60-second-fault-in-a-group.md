# 60. A backup gave up at the second fault within one large group

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

Two nodes restarted 25 s apart while one group was being copied. The command said that no replica could send it.

## Cause

The time for retries was counted from the first failure within a group, however well things had gone since.

## Fix

It starts again after an attempt that delivered data or stayed at work for long, up to eight times for a group, so that a bad block in every copy still ends the command.
Finding that a node's share must be relayed starts it again too.

## Test

`a_fault_after_progress_within_a_group_is_given_the_full_time_but_not_for_ever`, which fails if progress is ignored.

## Cost

A group that breaks off midway in every copy is read up to eight more times before the command gives up.

## Review

Its reproduction was run again, and held. Backups whose folders were deleted under them ended with an error, and did not try for ever.
