# 16. Two moves replaced both sound copies with a damaged one

**Status:** fixed.

## How it showed

The leader's copy differed. After two moves all three copies had its wrong value, and the scrubber found them sound.

## Cause

A new member is made from the leader's copy, which nothing checked.

## Fix

Before it sends a new member its snapshot, a leader asks the voters which copies they have (`scrub/spread.rs`). It goes on if two independent copies outlive the move, its own counted.
Otherwise the copies that leave must equal its own. If they do not, the move waits and the group is scrubbed at once, which repairs the leader or raises a dispute. `keep-copy` releases the move.
Each node tells which copies it last found equal, so the scrubber's findings count whoever leads.

What cannot be compared is still replaced unchecked: a laggard that needs a snapshot, a copy that lags on a full disk, and one whose node has been given up on, retired, or given another disk while it is away.

## Test

`a_second_move_does_not_remove_the_last_sound_copy_and_goes_on_once_that_is_kept`

## Cost

A move of a follower makes one small call to each voter, over the client port. A group's second move within one pass also reads two copies in full, at the pace of a backup.
Such a move waits while the leaving node is away and has not been given up on, or cannot keep up. None of this has been timed. `Admin.ExamineCopy` is new.
