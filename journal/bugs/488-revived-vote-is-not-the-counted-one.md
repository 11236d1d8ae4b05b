# 488. A revived group undid a committed leg, since its successor's vote had been counted

**Status:** fixed. The test is `an_inherited_vote_stands_in_for_the_one_that_was_counted_unless_it_came_after_the_commit`. The fix takes cluster version 10.

**Found by:** the simulator, with seed 9400001992 on 5017c46e. It was not tried on real nodes.

## How it showed

A payee's leader logged a Prepare and was deposed. Its successor voted on another copy, and the payment committed. The group was then revived from the old leader, and the credit was missing.

## Cause

An intent whose vote is not the counted one was always taken for a late copy, and dropped. The revival had committed the old leader's vote, and lost the counted one.

## Fix

An inherited intent commits if its vote is not after the commit's time. A late copy's is always after that, since the first intent's end has raised the group's time.

## Cost

None.
