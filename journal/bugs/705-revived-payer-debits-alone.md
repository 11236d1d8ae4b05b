# 705. `cluster recover` commits a payment's debit without its credits

**Status:** fixed before any release had it.

**Found by:** a review, by reading.

## How it showed

A holder is cut off with payments in its log that have not committed. The payers' groups elect other leaders, and its standing prepares are recovered without those payments.
The other two disks of such a group are then lost, and the group is revived from the holder's copy. That committed the debits, and nobody made the credits.

## Cause

Such an entry has a time before its prepare's expiry, so it takes effect. It leaves no intent, so nothing asked how it had ended. The survivor cannot tell it from one that did commit, and whose credits have been made.

## Fix

The revived group [reconciles](../260-late-credits.md) every payment that it does not know to have committed. It looks for each credit in its account's history, and has those made that are missing, once. `recover` also lists those payments before it asks.

## Test

`payments_that_only_a_revival_commits_get_their_credits`, its two neighbours for a resent payment and for a restart, and `a_late_credit_waits_for_earlier_prepares_and_is_made_once_unless_its_group_was_revived_meanwhile`.
The simulator's oracle no longer excuses a missing credit because its payer's group was revived. The disaster was not staged with real processes.

## Cost

A late credit has a later time than its debit, so a cut between the two does not balance, and `audit` lists the payment. It is not made if the account's history of that time has expired, or its key no longer holds a number that it fits.
