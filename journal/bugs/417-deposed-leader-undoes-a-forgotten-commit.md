# 417. A deposed leader undid its leg of a forgotten commit, and a recovery made that stand

**Status:** fixed, but for the two cases under Cost. The test is `a_deposed_leader_that_is_told_of_no_decision_keeps_its_intent_for_the_revival`. The leg is then made as in [295](295-recover-drops-a-surviving-leg.md), which takes cluster version 10.

**Found by:** looking for the mistake of [444](444-woken-leader-aborts-a-committed-payment.md) elsewhere. It was staged in the simulator, and not tried on real nodes.

## How it showed

A payee's leader was paused amid an inquiry. Its successor made the credit, and the home forgot its decision. The group's other two disks were lost, and the old leader woke. After `recover` the credit was missing.

## Cause

The home answered that it knew nothing, and the old leader put an abort in its own log. A revival commits the survivor's whole log.

Seed 9400000448, on 77f07ee2, was 444 itself by another way. A coordinator's Prepare was barred, and its abort waited until the home had been revived. The fix of 444 covers that, as
`a_home_that_is_barred_while_it_awaits_its_revival_makes_the_leg_that_a_successor_committed` shows.

## Fix

If that answer has taken 5 s, or the node no longer leads or hears most members, it reads its own group, which takes a majority. It undoes the intent only if that is still there, and is not inherited.

Reading after every such answer was tried first. Two tests of an overloaded account then failed, one with 113 payments in place of about 400. With half a second in place of 5 s, that on slow disks still failed.

## Cost

Undoing an intent after a late answer takes one more round, with no sync. Commits, and aborts that a coordinator passes on, are as before.

It does not cover a leader that is paused between the search that finds the intent and the start of its inquiry, nor one that is answered within 5 s and has yet to miss its followers. `audit` lists such a payment.
