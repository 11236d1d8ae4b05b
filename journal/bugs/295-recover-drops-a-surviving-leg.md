# 295. A recovery dropped legs that the surviving copy held

**Status:** fixed. The tests are `a_revived_group_ends_its_intents_as_the_other_groups_did_though_they_have_forgotten`, `a_revived_group_that_holds_two_attempts_at_one_payment_makes_its_leg_once`, `a_revived_home_commits_at_the_first_time_though_a_late_prepare_has_brought_a_new_vote` and `seeds_with_payments_in_a_disaster_keep_every_surviving_leg_at_its_time`. The fix takes cluster version 10.

**Found by:** an independent test of the operator's tools. The leg at another time was known from [reading](../95-audit.md).

## How it showed

The payee's group was revived from a copy that had lagged for 13 s. That held 18 to 24 acknowledged credits as intents, and all of them were then undone.

## Cause

A home forgets its decision once every group has followed it, so an intent whose home knew nothing counted as aborted. A revival can lose the entry that followed it. In the same way a revived home gave up on a payment that the others had committed.
It could also commit that a second time, at a later time, if a late copy of a Prepare had brought it a new vote.

## Fix

A revival [marks the intents that it inherits](../137-intents-after-a-loss.md), and bars all earlier attempts. Such an intent ends by what the other groups' history shows, at the time found there. If that cannot tell, [the operator ends it](303-intent-of-a-lost-group.md).
`audit` lists a payment whose legs have different times, as an earlier recovery may have left it.

## Cost

Ending an inherited intent reads one account's history in each group that is asked. A transaction of three groups or more, or whose first leg changes nothing, tells each group one account in each of the others. A revival before `cluster upgrade` behaves as in 0.3.0.

If the home too is revived, and its copy has nothing of the payment, a payment that no surviving history shows is undone whole. A group that was not revived undoes its intent even if a third has committed, which takes a loss between two of the resolutions. `audit` lists that.
