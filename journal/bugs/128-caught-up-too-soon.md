# 128. A group is said to have caught up while a member lacks an entry

**Status:** open.

## How it showed

In seed 27351 of the simulator, the survey behind `cluster wait` and `/readyz` counted a moving group as fully replicated, while an entry that had been committed for two seconds was on only two nodes.

## Cause

The simulator froze one replica, by a flaw in its pauses. The leader's node was paused at 4.74 s until 6.99 s, and its pending steps were put off until then. A second pause, at 5.27 s, overwrote that end with 5.33 s.
So the node ran again, but this group's leader took no turn from 4.73 s until the failure at 6.86 s. A leader judges its followers only in its turns, so it still reported one as caught up that had been silent since 4.51 s. The move plays no part that the trace shows.

A paused process cannot do this. By reading, a real node could if one group got no turn for seconds while the node went on answering.
No data is lost: the entry was on a majority. An operator who trusted the report could stop one of its two holders too soon.

## Fix

Not tried yet. A second pause should not shorten the first, and a leader whose turn is long overdue should not vouch for its followers.

## Test

`a_group_is_not_said_to_have_caught_up_while_a_member_lacks_an_entry` in `sim/tests/open_bugs.rs`, which is expected to fail.

## Cost

None yet.
