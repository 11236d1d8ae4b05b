# 16. Two moves replaced both sound copies with a damaged one

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

The leader's copy differed. After two moves all three copies had its wrong value, and the scrubber found them sound.

## Cause

A new member is made from the leader's copy, which nothing checked.

## Fix

Before it sends a new member its snapshot, a leader asks the voters which copies they have (`scrub/spread.rs`). It goes on if two independent copies outlive the move, its own counted.
Otherwise the copies that leave must equal its own. If they do not, the move waits and the group is scrubbed at once, which repairs the leader or raises a dispute. `keep-copy` releases the move.
Each node tells which copies it last found equal, so the scrubber's findings count whoever leads.

What cannot be compared is still replaced unchecked: a laggard that needs a snapshot, a copy that lags on a full disk, and one whose node has been given up on, retired, or given another disk while it is away.
That became [bug 98](98-laggard-gets-a-damaged-copy.md).

## Test

`a_second_move_does_not_remove_the_last_sound_copy_and_goes_on_once_that_is_kept`

## Cost

A move of a follower makes one small call to each voter, over the client port. A group's second move within one pass also reads two copies in full, at the pace of a backup.
Such a move waits while the leaving node is away and has not been given up on, or lags. `Admin.ExamineCopy` is new.

## Review

**The fix had made a hang.** A busy group's second move, off a node whose syncs took 200 ms, had not ended after 70 s: the copy that left lagged, and was given only half a second to reach the leader's index.
Such a copy is now waited for while it advances, and the reading outlasts five seconds in which its node is out of touch. The leader finds its own index first, without waiting for the laggard.
That move then took 10 s. `a_copy_that_a_move_compares_is_waited_for_while_it_advances` fails without the waiting. The five seconds of grace have no test in the suites.
Meanwhile the move holds one of the three streams to its target. A leaving copy whose store has stalled for good still holds up a second move, until its node is stopped and given up on.

On a crowded machine, three moves in a row of a group under eight writers of 60 kB took 1 to 2 s each. Four waves of 2,000 moves, of groups with one small key, took 4.2, 4.5, 6.4 and 6.7 s. The first compared nothing.
What cannot be compared is still replaced unchecked. No way was found to compare a copy that cannot be brought to any index that its leader still has.
