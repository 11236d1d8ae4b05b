# 318. Changes that waited to settle were forgotten

**Status:** fixed. The tests are `a_new_leader_settles_the_backlog_that_it_finds` and `a_backlog_does_not_wait_for_a_prune_that_was_planned_for_outcomes`.

**Found by:** two independent tests, of transactions and of suspected faults.

## How it showed

After an undecided transaction had ended, statements in an idle group got `BUSY` for 50 s. If the leader changed, they did so until somebody wrote.

## Cause

An entry settles about 1,024 changes, and asked for the rest through the plan for forgetting outcomes. A plan for a later time hid that request, and a new leader did not renew it.

## Fix

After every entry of any kind, the draft tells from the head whether changes could settle. A leader with nothing in flight then proposes a prune. Outcomes keep their plan to themselves, and each new term and each prune renews that from the head.

## Cost

None that was measured. Each draft makes one more comparison, and no format changes.
