# 07. `recover` revived a group's last copy, and the revived map then deleted it

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

Three of five disks were lost in a wave of moves. Groups were revived on the node that they were leaving, which then removed them.

## Cause

Reviving the metadata group committed its whole log, with an edit that ended those moves, and that no survivor had seen.

## Fix

The map leaps first, so the revived metadata group is behind it and is written over. No group is revived until the map records the destroyed disks, and from then on a move is not finished if most of its new voters are destroyed.

## Test

`an_edit_that_no_survivor_has_seen_does_not_drop_a_revived_copy` and `a_move_is_not_finished_once_most_of_its_new_voters_are_destroyed`.

## Cost

An edit that no survivor's map shows is lost, even if a survivor's log held it. A metadata group that has its majority must be serving for `recover` to go on.

## Review

Its reproduction held. So did the random disasters of [bug 4](04-destroyed-disk-returns.md#review), which start up to three waves of moves just before the loss.
