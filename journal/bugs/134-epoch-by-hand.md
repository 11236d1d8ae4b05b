# 134. A restore retried in silence after a write with a huge `restore_epoch`

**Status:** fixed.

**Found by** the second reader of [bug 24](24-paused-restore.md), by reading.

## How it showed

An admin wrote to a new cluster with the greatest epoch, and left no key. A restore into that cluster then went on retrying, and said nothing of the reason.

## Cause

The group refused each write as `EXPIRED`, with no message, and the command took that for a passing error.

## Fix

The refusal names the epoch that the group has seen. If that is well beyond the command's own, no restore can have given it. The command then stops at once, names the account and the epoch, and asks for a new cluster.

The group still keeps restores out. It cannot tell an admin's write from a restore's, and must not let a smaller epoch in. Nothing is lost by that, since only an empty cluster is restored into.

## Test

`a_restore_says_so_if_an_epoch_that_was_written_by_hand_keeps_it_out` fails without the fix.

## Cost

None. A refusal is not stored, so no format changes.

## Review

A tester restored into six real clusters, each after one write with an epoch by hand. With 1, 10 and 19 the restore overtook it, and every key was there.
With 25, 1,000 and the greatest it stopped within a second, exited 1, and named the epoch.
