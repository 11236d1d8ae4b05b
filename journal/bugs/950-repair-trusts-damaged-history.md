# 950. `audit --repair` made a credit twice if its page of history was lost

**Status:** fixed before it was released.

**Found by:** a model-made reading of the repair, and then shown on real processes.

## How it showed

The page with a shop's credit of 5 was lost in all three copies, and `cluster mend --accept` took one as it was. `audit --repair` then credited the shop again, which left it with 10.
Where the payer's page was lost, it took the shop's credit back though the payer had been debited. No group had been revived.

## Cause

The repair took a change that history lacks for one that was never made. But an acceptance keeps the balances of a copy that has lost history, and a backup passes the gap on.
The check that some group has been revived did not help, since it reads a count that an acceptance and a restore raise too.

## Fix

A group's history is doubtful for ever if it has had an acceptance, which the head already counts and each copy's report now says.
In a restored cluster it is doubtful up to [the backup's time](951-restored-late-leg-is-reversed.md), which the map records. The repair leaves a transaction to the operator if any of its groups is doubtful by then.

| Other design | Why not |
|---|---|
| Look for a break in the running balances | A lost page may sum to zero, as a top-up and a payment do. |
| Have each revived group store the span of time that it may have lost, and repair only within those | It is more exact, and would end the first cost below. It needs a new record in the ledger and a call to read it, and was not built. |

## Test

`a_leg_of_which_only_the_history_is_lost_is_neither_made_again_nor_taken_for_undone`, before and after a restore.

## Cost

A group that has had an acceptance is never repaired by the command, even after a later forced recovery. Nor are legs that were lost before a backup was made, once that is restored.
