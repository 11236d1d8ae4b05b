# 705. `cluster recover` does not list a payment that it debits without its credits

**Status:** fixed before any release had it.

**Found by:** a review, by reading.

## How it would have shown

A holder is cut off with payments in its log that have not committed. The payers' groups elect other leaders, and its standing prepares are recovered without those payments.
The other two disks of such a group are then lost, and the group is revived from the holder's copy. That commits the debits, and nobody makes the credits.

## Cause

Such an entry has a time before its prepare's expiry, so it takes effect. It leaves no intent, which was all that `recover` listed.

## Fix

`recover` now lists the payments that the survivor's unapplied entries would commit, with all their legs, before it asks. The operator can complete any that `audit` then reports.

The debit is not prevented. The survivor cannot tell such an entry from one that did commit, and whose credits have been made.

## Test

`a_preview_names_the_payments_that_its_entries_would_commit_with_all_their_legs`, and `a_payment_at_the_end_of_a_survivors_log_is_listed_with_all_its_legs` for what is printed. The disaster itself was not staged with real processes.

## Cost

None.
