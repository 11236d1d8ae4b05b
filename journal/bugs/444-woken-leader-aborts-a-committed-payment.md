# 444. A leader that woke from a pause aborted committed payments, and a recovery made that stand

**Status:** fixed. The tests are `a_home_that_is_revived_from_its_deposed_leader_makes_the_leg_that_a_successor_committed` and `a_home_that_is_deposed_just_as_it_gives_up_undoes_no_leg_that_its_successor_commits`. The legs are then made as in [295](295-recover-drops-a-surviving-leg.md), which takes cluster version 10.

**Found by:** following a lead from an independent test of `cluster recover`.

## How it showed

A payer's leader was paused while it awaited eight votes. A successor committed those payments. The group's other two disks were lost, and the old leader woke.
`recover` printed the eight debits as held, and made none. The trial balance was 8, in 3 runs of 3. If that node was restarted instead, all were made.

## Cause

To the coordinator that woke, the votes were late. Its replica had yet to miss its followers, and so put the aborts in its log. No majority would have taken them, but a revival commits the survivor's whole log.

## Fix

Before any abort, the home [retracts its vote](../151-aborts-are-proved.md) in an entry that frees nothing. The abort follows only once that is committed, and a revival disregards a retraction.

A first fix read the home, and only for an attempt that was half a second old. That missed a leader that was deposed just after the read, as in the second test.

## Cost

An abort after the home's vote takes one more commit. The same mistake in a group that is no home was [417](417-deposed-leader-undoes-a-forgotten-commit.md).
