# 128. A group is said to have caught up while a member lacks an entry

**Status:** fixed.

**Found by** the simulator.

## How it showed

In seed 27351 of the simulator, the survey behind `cluster wait` and `/readyz` counted a moving group as fully replicated, while an entry that had been committed for two seconds was on only two nodes.

## Cause

The simulator froze one replica, by a flaw in its pauses. The leader's node was paused at 4.74 s until 6.99 s, and its pending steps were put off until then. A second pause, at 5.27 s, overwrote that end with 5.33 s.
So the node ran again, but this group's leader took no turn from 4.73 s until the failure at 6.86 s. A leader judges its followers only in its turns, so it still reported one as caught up that had been silent since 4.51 s. The move plays no part that the trace shows.

A paused process cannot do this. By reading, a real node could if one group got no turn for seconds while the node went on answering.
No data is lost: the entry was on a majority. An operator who trusted the report could stop one of its two holders too soon.

## Fix

A leader's condition is judged at the time of asking. A follower whose entries have been in flight for over 500 ms has not caught up, whether or not the leader has had a turn since.
One whose retry is a second overdue does not count towards a majority either, so such a group is no longer said to serve.

In the simulator, a second pause no longer shortens the first.

## Test

In `sim/staged/surveys.rs`, `a_group_is_not_said_to_have_caught_up_while_a_member_lacks_an_entry` and `a_group_is_not_said_to_serve_while_its_leader_has_long_heard_no_follower` deny a leader its turns.
They and `a_second_pause_does_not_shorten_the_first` fail without the fixes.

## Cost

None. A leader that gets no turn, and has no entry in flight, is still said to serve.

## Review

A tester asked for `status` 40 times on three real nodes, under writes of 20 kB on a crowded machine, and it raised no false alarm. With syncs of 6 s on each node in turn, it reported groups as short of a copy.
A leader that alone gets no turn could not be staged on real nodes.

A later tester cut a follower off on three real nodes, wrote to its group, and asked for the cluster's health 0.6 or 1 s afterwards. In 26 rounds of 26 it reported groups as short of a copy. Those leaders had their turns.
