# 444. A leader that woke from a pause aborted committed payments, and a recovery made that stand

**Status:** fixed. The test is `a_home_that_is_revived_from_its_deposed_leader_makes_the_leg_that_a_successor_committed`. The legs are then made as in [295](295-recover-drops-a-surviving-leg.md), which takes cluster version 10.

**Found by:** following a lead from an independent test of `cluster recover`.

## How it showed

A payer's leader was paused while it awaited eight votes. A successor committed those payments. The group's other two disks were lost, and the old leader woke.
`recover` printed the eight debits as held, and made none. The trial balance was 8, in 3 runs of 3. If that node was restarted instead, all were made.

## Cause

To the coordinator that woke, the votes were late. Its replica had yet to miss its followers, and so put the aborts in its log. No majority would have taken them, but a revival commits the survivor's whole log.

## Fix

Before a coordinator aborts an attempt that is half a second old, or was barred, it reads the home. Only a leader with a majority answers that.
If none does, or a revival has inherited the intent meanwhile, it proposes nothing. The client is told that the outcome is unknown.

Dropping such entries at the revival was rejected by reading. A survivor cannot tell which of them were committed, and later entries may rest on the keys that they freed.

## Cost

Such an abort takes one more round, with no sync. Commits and prompt aborts are as before.

The read cannot cover a leader that is cut off or paused between it and the abort, or whose replica refuses it as `BUSY`.
Each of those takes one more fault, besides the pause and the two lost disks. `audit` lists the payment. The same in a group that is no home was [417](417-deposed-leader-undoes-a-forgotten-commit.md).
