# 700. A revived account was credited twice for one payment

**Status:** fixed before any release had it.

**Found by:** the simulator, with seeds 9400000044 and 200000121, when standing prepares were new.

## How it showed

After a revival, an account's history had two changes with the same request id.

## Cause

A payment was first tried as an ordinary transaction, which left an intent in the account's group and was then aborted. It was tried again under a standing prepare, and committed.
The account's group was revived from a copy that still had the intent. The payer's history showed that the request had committed, so the intent was made.
The recovery of the standing prepare then found the same credit in the payer's outbox, and deposited it.

## Fix

A deposit under a sealed prepare leaves out the credits that are among the account's unsettled changes already (`drop_those_made`). A holder's own deposits skip that search.

## Test

`a_recovery_leaves_out_a_credit_that_an_earlier_attempt_has_made`.

## Cost

A recovery reads the group's unsettled changes once for each deposit.
