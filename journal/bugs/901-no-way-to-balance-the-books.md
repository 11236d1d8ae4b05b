# 901. After `cluster recover`, accounts with rules could never be balanced again

**Status:** fixed in 0.4.0.

**Found by:** reading, while bug 900 was fixed.

## How it showed

A revived group lacks its whole share of a payment, and the other groups have theirs. The manual told the operator to complete or reverse it with a new write.
But each currency must sum to zero in every transaction, so no write can add the one leg. The currency's trial balance stayed wrong for good.

## Cause

The advice dated from before currencies. It also said that the missing leg is stored nowhere, though the first account's change has come to list all the amounts.

## Fix

`audit --repair` [completes or reverses](../350-whole-after-a-forced-recovery.md) each such transaction.

## Test

`a_payment_that_its_revived_payer_has_lost_is_reversed_whatever_the_rules_and_can_be_made_again`, on real processes. Every seed with payments in a disaster now ends with a repair, after which its money must sum to zero.

## Cost

One more call for administrators, which adds to an account outside any transaction. A cluster refuses it unless it has had a forced recovery, a restore or the acceptance of a damaged copy.
