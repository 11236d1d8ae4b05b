# 08. `recover` succeeded and left groups dead

**Status:** fixed.

**Found by:** the review of commit 7c70588.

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

## Review

Its reproduction held, and one `recover` revived 30,000 groups. Two other ways were found to leave a group dead:

- Its last copy was condemned. The command said that it was revived, and nothing said why it did not serve. Now the command fails, and names the group and `keep-copy --reinstate`.
  Of two equal logs it prefers the copy that is not condemned. `Admin.ListSurvivors` has one more field. The tests are `a_condemned_copy_that_is_its_groups_last_serves_again_once_it_is_reinstated` and `of_two_equal_logs_the_one_whose_copy_is_not_condemned_goes_on`.
- Its last copy was fenced, and the metadata group had none. That is [bug 78](78-fenced-survivor.md).
