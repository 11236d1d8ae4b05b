# 05. An old copy of the survivor's disk voted and answered without asking anyone

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

The last disk was copied for safety, before or after `recover`. Started long after the repair, the copy served old balances alone, or helped to elect a member that lagged.

## Cause

By its map both other members were destroyed, so both were excused. A restarted replica learns of newer members only from an older one, and there was none.

## Fix

A restarted replica whose group lists two destroyed disks is silent until its map is known to be current, and then until every other living member has answered, newcomers included. In the metadata group that applies to a sole voter, to a log from before a leap, and to one that knows of no majority until another member has answered (bugs [85](85-newcomer-awaits-a-revival.md) and [87](87-old-copy-and-a-laggard.md)).
Only the metadata group can call a map current, or `recover`, once it has asked every node. A sole voter does not campaign below its floor, and sends nothing before its term is durable.

## Test

`a_copy_of_the_survivor_from_before_or_after_its_revival_is_silent_until_the_new_members_answer`, `a_copy_of_the_survivor_waits_for_newcomers_that_only_it_has_promoted`, and the seeds with disasters. The model finds the loss without the fix, and holds with it.

## Cost

[A fifth wait](../../docs/guarantees.md#the-waits). It also meets a group that never lost its majority, if two of its disks were destroyed in the course of one unfinished move. A sole voter of the metadata group that restarts needs `recover` again, and `status` says so.

## Review

Its reproductions held. Copies of survivors were taken before, during and after `recover`, and about 90 were put back later, cut off from some nodes or all. No read missed an acknowledged write.
A copy on a drained node never caught up, which is [bug 77](77-old-copy-on-a-drained-node.md).
