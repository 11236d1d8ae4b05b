# 08. `recover` succeeded and left groups dead

**Status:** fixed.

## How it showed

Two disks were lost in a wave of moves. The command succeeded, and over a hundred groups had no majority.

## Cause

It went by the committed membership. The survivors then elected a leader, committed a joint membership that was in their logs, and lost the majority by it.

## Fix

Survivors report both memberships. A group that can still elect, but whose latest membership has no majority, is waited for and then revived. The command ends only when every revival is durable.

## Test

`one_recover_revives_a_group_that_loses_its_majority_only_by_its_next_election` and `a_group_that_can_still_elect_is_neither_revived_nor_called_alive_on_its_way_to_a_loss`.

## Cost

The command waits for those elections, and may ask a second time, about the groups that were found lost later.
