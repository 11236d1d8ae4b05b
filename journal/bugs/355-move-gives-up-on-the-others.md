# 355. When one group's move was called off, `move` stopped following the others

**Status:** fixed. The test is `a_move_that_was_called_off_for_one_group_is_still_followed_for_the_others`.

**Found by:** an independent test of stalls.

## How it showed

After 10 s without news the command exited 1 with "this move id was used for a move that left out group 0". The other group moved, and was never reported.

## Cause

The command asks again for all that remain. The planner took a group that was called off for one that the move had never named, and refused the whole repeat.

## Fix

A move pins its groups to both its ends, so the planner can tell the two apart. It answers the repeat, whose stream reports the others and then ends as `ABORTED`. That holds for every caller.

## Cost

None in speed or format. A repeat that wrongly adds a group which another move has pinned to that node ends as `ABORTED`, and is not refused at once. It starts nothing either way.
