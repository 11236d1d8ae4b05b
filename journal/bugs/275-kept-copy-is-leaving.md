# 275. `keep-copy` that names a leaving replica can stop its group

**Status:** fixed by [proved copies](../49-copies.md). Nobody names a copy to keep, and stopped copies resume if no snapshot comes. The test is `a_group_serves_though_all_its_copies_gave_way_to_one_that_was_leaving`.

The rest is as it was written for version 0.2, when its status was: open, narrowed. If its map shows the move, the command now refuses such a replica unless that stands still. A fix in the node was undone.

**Found by:** a tester of the operator's tools, on real processes.

## How it showed

`cluster keep-copy G --node K` ran while `move G --from K` was ending joint consensus. All three copies that stayed were condemned, and K had no vote any more, so it could replace none.
The group served nothing. `--reinstate` and restarts brought it back in two runs, and in a third that was refused because K had "a copy that is not condemned". With syncs of 120 ms that hit 11 groups in 69 tries. No other fault was needed.

## Cause

A node believes the kept copy's own list of voters, which is the membership that it has *applied*. A replica that leaves learns late, or never, that it has lost its vote.

## The fix that was undone

In dd7d5774 a node went by its own log too, and refused a verdict for the sake of a replica whose vote an entry there took away. No group then stopped, in 213 tries.

A second tester found what that cost. The leader, which proposes that entry, refused its verdict while the followers stored theirs. If the leader's copy was the damaged one, it then replaced the sound ones.
That is [bug 277](277-damaged-leader-outlives-the-kept-copy.md), which hit 8 groups in 213 tries with this fix, and 1 in 335 without. A stopped group is the lesser harm.

## What was kept

If the map does not list the kept node for the group, the command waits for 10 s before its first order. It goes on only if that node's replica and voters are still what it first saw, and otherwise exits 1 (`check_stays`, in `cli/src/cluster/keep_copy.rs`).
A move that a dispute holds up passes that test, and is released as before. The first tester's race then stopped no group in 147 tries, all of which were refused.

## What remains

A move can still reach its last step just as the verdicts fall: one that begins after that look at the map, that an old map does not show, or that goes on after standing still for 10 s. A cure must keep the move from ending while verdicts name its leaver, which takes an entry in the group's log. That was not built.

## Test

`a_second_move_does_not_remove_the_last_sound_copy_and_goes_on_once_that_is_kept` now demands the wait. It was not run without the change, and no test in the suites demands the refusal.
`known-issues/plain/kept_copy_is_leaving.py` gives the command's orders itself, at that step of a move, and is expected to fail.

## Cost

`keep-copy` takes 10 s longer for a replica that is leaving, and always for the metadata group, whose moves a client's map does not show.

## Review

A tester found that the wait is skipped if the node that gives the command its map is out of date. With an uninvolved node cut off from its peers, this bug stopped 2 groups in 63 tries. With no cut, all of 9 were refused. That is not mended.
Moves that are held up, and disputes in the metadata group, settle as before, 10 s later.
