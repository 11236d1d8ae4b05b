# 275. `keep-copy` that named a leaving replica stopped its group

**Status:** fixed.

**Found by:** a tester of the operator's tools, on real processes.

## How it showed

`cluster keep-copy G --node K` ran while `move G --from K` was ending joint consensus. All three copies that stayed were condemned, and K had no vote any more, so it could replace none.
The group served nothing, and `--reinstate` could be refused because K had "a copy that is not condemned". With syncs of 120 ms that hit 11 groups in 69 tries. No other fault was needed.

## Cause

A node believed the kept copy's own list of voters, which is the membership that it has *applied*. A replica that leaves learns late, or never, that it has lost its vote.

## Fix

A node now goes by its own log too (`node/scrub/leavers.rs`). A replica whose vote an entry there takes away, committed or not, replaces no copy. A verdict that names it is refused, with the advice to let the move end and name a node that stays.
The node looks again once its replica has heard of [the suspension](180-condemned-ahead-of-the-kept-copy.md), since from then on that proposes nothing. If it refuses then, the suspension lapses.
So the leader that proposed the end of joint consensus is never condemned for the leaver's sake. Until that is proposed, verdicts fall as before: the leaver [can still lead](97-condemned-leader-stalls.md), and only a copy that was repaired from it can go on with the move.

The same test keeps such a replica from holding a copy out of service after a failed read. And `--reinstate` overlooks a replica whose removal is known to be committed.

A move cannot remove the kept copy while all the others are out of service, since a condemned leader neither seals a move nor reports it. But `keep-copy` does not call a move off. One that has got this far ends and removes that copy, as it would have without the command, which fails.

## Test

`verdicts_as_joint_consensus_ends_do_not_leave_a_group_with_only_the_copy_that_leaves` failed in three runs of three without the fix. `only_the_end_of_joint_consensus_drops_a_replica_and_never_a_newcomer` covers the rule.
No test stages the look after the suspension, or the change to `--reinstate`. The tester's race stopped no group for good in 213 tries.

## Cost

`keep-copy` refuses a replica that is in the last steps of leaving. If the move gets there between the verdicts, the command exits 4, and the group may wait for up to 30 s, until the doubts end.

## Review

A tester raced `keep-copy` against moves and two retirements on real nodes, also with disputes, kills and pauses. No group stopped for good. Surrender, `--reinstate` and the scrubber's own verdicts were only read.
The new test passed 90 runs of 90, three at a time on one busy core, in at most 15 s.

**The fix can cost a group its sound copies, if the leader's is the damaged one.** That takes damage after the move's comparison. The follower and the newcomer store their verdicts, and the leader refuses its own, having just proposed the end of joint consensus. The command exits 4.
When the leader's doubt ends, its copy replaces the two others, which are not shelved, and the move removes the kept one. Reads then return the damaged value.
That hit 8 groups in 213 tries, with syncs of 60 ms. Without `keep-copy`, all of 86 moves left two sound copies. Before the fix, 6 of 30 tries hung, and none was seen to end so.
