# 383. An inherited intent whose third group was lost never ended

**Status:** fixed. The tests are `an_inherited_intent_whose_third_group_is_lost_ends_as_the_payers_leg_did`, `an_inherited_leg_with_a_lost_witness_ends_as_the_history_of_its_home_shows` and `a_lost_witness_strands_no_leg_that_its_home_can_still_end`.

**Found by:** an independent test of the fixes of recovery. It came with the fix of [295](295-recover-drops-a-surviving-leg.md), and was never released.

## How it showed

Payments had a fee. The fee account's group lost all copies, the merchant's was revived from a copy that lagged, and the payer's had forgotten its decisions.
A minute later the merchant's balance still got `BUSY`. `recover` and `cluster intents` exited 1 with "13 transactions of revived groups have not ended", and offered to end none.

The same test saw `recover` exit 1 on healthy nodes of 0.3.0.

## Cause

An [inherited intent](../137-intents-after-a-loss.md) waits for a trace of each witness, and a lost one never answers. The command and the node both took its home for the only group that it waits for.

Nodes of 0.3.0 cannot list their intents, and `recover` always asked them to.

## Fix

Both now count the witnesses of an inherited intent, so the command [ends it like any stranded one](303-intent-of-a-lost-group.md), once its home has decided. If any surviving history has the commit, the leg is completed at that time.

That alone would have paid the merchant for payments that the home had given up. The command completed a leg if a witness had barred the attempt, which it took for a sign of a revival. But the intent's own inquiry bars it at the home.
So nodes also report how far history has expired, and here only that excuses a missing change, as in a trace.

At cluster version 9 no intent is inherited, so `recover` asks for intents only if some group has no copy left. That was checked by hand against 0.3.0's own program, and has no test in the suites.

## Cost

The reply to `ListIntents` has one more field. Nothing changes between nodes or on disk.

Such an intent waits for the operator even if the home's history has its commit. If the home too was revived, from a copy with nothing of the payment, the command lists the leg and proposes to undo it, as in 295.
