# 122. A move to an interim directory cost a group its majority

**Status:** fixed.

**Found by:** the tests of `quillmark chaos`.

## How it showed

`the_promises_hold_when_disks_go_away_and_return` failed about once in 21 runs. After two failed mounts both nodes were back on their own disks, and one group served nothing
until an interim disk was declared destroyed. Nothing was lost.

## Cause

The logs of that run's replicas give the order.

1. The group was on nodes 2, 3 and 5, and had begun to move from 2 to 4. Nodes 4 and 5 were killed.
2. Node 4 came back first, on an empty directory, and the move went on to that. No other disk was provisional yet, so the rule of [bug 11](11-provisional-disks.md) had nothing against it.
3. The leader swapped node 2, which was running, for that directory, while node 5 was still away.
4. The directory was discarded, which left node 3 alone. Node 5 came back, but a restarted voter must hear from every other, and so it awaited the interim disk.

That wait is right, since node 5 cannot tell that it never shared a write with that disk. The mistake was the third step.

## Fix

A data group's leader gives no vote to a provisional disk while a voter that is to stay is absent (`stakes_majority`, in `replica/member/reconfigure.rs`). The newcomer remains a learner.
The move goes on once that voter is back or is itself being replaced, or once the earlier disk is declared destroyed. A provisional disk still replaces an absent voter at once.
The recovery rule is unchanged.

The wait remains if the voter fails after the swap, or so soon before it that the leader has not noticed, and the interim directory is then discarded. That is the first of [the waits](../../docs/guarantees.md#the-waits).

## Test

`a_group_does_not_come_to_need_an_interim_disk_while_a_voter_is_away` and `that_move_ends_once_the_voter_is_back_or_the_old_disk_is_declared_destroyed` both fail without the fix. `chaos` is unchanged, and its test then passed 44 runs of 44.

## Cost

Such a move can wait until the absent node is given up on, and for longer if no node can take its place. The group serves meanwhile.

## Review

The fix held. Both tests fail without it. It only withholds a step, and never the one that leaves joint consensus, so it can cost only time.
That the wait ends when the absent voter is given up on had no test, and now has `that_move_ends_once_the_absent_voter_is_given_up_on`. `chaos` was not run again.
