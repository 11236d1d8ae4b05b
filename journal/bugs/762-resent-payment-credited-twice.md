# 762. A resent payment is credited twice after its payer's group is revived

**Status:** fixed before any release had it.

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

## The other orders

The first fix left two.

- The second credit may still be on its way when the first is deposited, since its holder or coordinator is cut off. So the deposit now leaves a record for good, and raises the group's bar. A credit or an intent from before the bar looks for that record, and is left out if it is there.
- The deposed leader's attempt may be the later one. A deposit now looks three seconds back too, and a reconciliation two minutes.

The tests are `a_resent_payment_is_credited_once_though_its_second_attempt_reaches_the_shop_last`, `another_holders_credit_for_the_same_request_is_left_out_after_an_unconfirmed_one`
and `an_unconfirmed_credit_is_left_out_if_its_request_was_credited_just_before_and_has_settled`.
