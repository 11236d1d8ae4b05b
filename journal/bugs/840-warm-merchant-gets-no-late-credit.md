# 840. `cluster recover` completes a payment's debit and fee, but not its warm merchant's credit

**Status:** fixed before any release had it.

**Found by:** [payments under attack](../checks/payments-under-attack.md), on real processes.

## How it showed

A node was cut off from the other two replicas of a payer's group, with a payment to a warm merchant and a busy fee account in its log alone. Those two disks were then lost, and the group was revived from that node.
`recover` listed the payment, the payer was debited, and the fee was credited late. The merchant, whose group had lost nothing, was never credited.
`audit` listed the payment. But the manual says that such a payment is completed, and that it then needs nothing more.

## Cause

The merchant's group had voted with an intent, and undid it when the payer's new leader knew nothing of the payment. The reconciliation of [bug 705](705-revived-payer-debits-alone.md) makes only the credits in the payer's outbox, and that held only those under standing prepares.

## Fix

The outbox also holds the voted legs, if all of them are plain credits. No standing prepare collects them. A reconciliation does, and by its usual rules it waits for the intent to end, looks for the credit, and makes it if it is missing.
If any voted leg is a debit or a condition, none is made late, since a credit could then be made without its debit. The fix of [bug 900](900-revived-decision-loses-its-legs.md) has since made those too.

## Test

`a_warm_merchant_is_credited_for_a_payment_that_only_a_revival_commits`.

## Cost

The payer's history holds the merchant's name a second time, and about 12 bytes more. Other payments are unchanged.
