# 52. A silent newcomer blocked the metadata group and the fence

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

As the metadata group grew from three members to five, an old member died and a newcomer restarted. The group's move never ended, the dead node was never fenced, and one later restart stopped half of the groups.

## Cause

The newcomer waited for the dead member's answer, since the map does not say whether five listed replicas are five voters. The leader waited for the newcomer to catch up before it would drop the dead member.

## Fix

The metadata group's leader waits 2 s for a learner that is present, and whose node [says that it awaits an answer](83-voter-without-a-copy.md). Then, if the swap drops an absent voter, and the others are a majority both before and after it, it swaps all the same.
The map drops the dead member, which ends the newcomer's wait. That also covers a newcomer that lacks two answers. Whose answers a replica needs has not changed, and neither has the map's format.

## Test

`a_silent_newcomer_to_the_metadata_group_holds_up_no_fence` fails without the fix. [The model](../checks/recovery-model.md#newcomers) holds when learners are promoted without a snapshot, though it has only three voters.
Both stagings with real processes held in three runs of three.

## Cost

Such a newcomer is a voter before it has its copy. If another member fails before that arrives, the absent voter's return does not help the metadata group. That was [bug 114](114-empty-voter.md), and a candidate now gives it a copy.

## Review

A second reader reran both stagings, which held. Partial cuts with a dead member of the metadata group found another way to hold up a fence, which is fixed under [bug 41](41-fence-stops-a-majority.md#review).
