# 762. A resent payment is credited twice after its payer's group is revived

**Status:** fixed before any release had it, but for one narrow order of events.

**Found by:** seed 400000423, once the oracle counted a payment's credits at later times too.

## How it showed

A holder proposes a payment and is deposed. The client sends it again, and it commits under the next leader, with its credit. The group then loses that leader and another disk, and is revived from the holder's copy.
That commits the first entry in place of the second. The standing prepare was still there, and collected its credit. So the payer was debited once, and the payee credited twice.

## Cause

A deposit left out a credit only if the account had a change with the same id at the same time.

## Fix

A group marks the credits that it is [reconciling](../260-late-credits.md) as unconfirmed. A deposit leaves such a credit out if the account has any later change with its id.
The rule cannot hold for all credits, since a client may use an id again once its deadline has passed.

## Test

`a_deposit_leaves_out_an_unconfirmed_credit_whose_request_has_been_credited_since`, and the seeds with payments.

## What is left

The second credit may still be on its way to the account when the first is deposited. That takes a node which is cut off from the account's group for the whole of the recovery. Both are then made, and `audit` lists the payment.
