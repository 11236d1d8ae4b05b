# 35. A command that had succeeded took effect twice

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

The first node that `cluster pause-rebalancer` asked was cut off, so the command succeeded through the second. It was undone, the cut healed, and the rebalancer was paused again.

## Cause

Each node that was asked gave the command an id of its own, and passed it on for up to 10 s.

## Fix

`ChangeRequest` has an `id`. The command line draws one for all the nodes that it asks, and so does `chaos`. Moves had one already.

## Test

`a_late_copy_of_a_command_does_not_undo_a_later_one`.

## Cost

One new field in the API.

## Review

The reproduction held again, and so did one in which the command changed nothing when it succeeded, as the rebalancer was paused already.
A `drain` that the second node refused, while the first held a copy, took effect after the cut had healed. It had exited 4, which says that it may.
