# 417. A deposed leader undid its leg of a forgotten commit, and a recovery made that stand

**Status:** fixed. The tests are `a_deposed_leader_that_is_told_of_no_decision_keeps_its_intent_for_the_revival` and `a_leader_that_is_deposed_between_its_search_and_its_inquiry_undoes_no_committed_leg`. The leg is then made as in [295](295-recover-drops-a-surviving-leg.md), which takes cluster version 10.

**Found by:** looking for the mistake of [444](444-woken-leader-aborts-a-committed-payment.md) elsewhere. It was staged in the simulator, and not tried on real nodes.

## How it showed

A payee's leader was paused amid an inquiry. Its successor made the credit, and the home forgot its decision. The group's other two disks were lost, and the old leader woke. After `recover` the credit was missing.

## Cause

The home answered that it knew nothing, and the old leader put an abort in its own log. A revival commits the survivor's whole log.

Seed 9400000448, on 77f07ee2, was 444 itself by another way. A coordinator's Prepare was barred, and its abort waited until the home had been revived. The fix of 444 covers that, as
`a_home_that_is_barred_while_it_awaits_its_revival_makes_the_leg_that_a_successor_committed` shows.

## Fix

After every such answer the leader reads its own group, which takes a majority. It undoes the intent only if that is still there, and is not inherited. [All waiting inquiries share one read](../151-aborts-are-proved.md).

A first fix read only if the answer had taken 5 s, or the node had missed its followers. The second test has a leader that is paused before its inquiry, and then answered at once.

## Cost

Undoing an intent that its coordinator has left behind takes one more round, with no sync.
