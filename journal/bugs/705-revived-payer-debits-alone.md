# 705. `cluster recover` does not list a payment that it debits without its credits

**Status:** open.

**Found by:** a review, by reading. It has no test.

## How it would show

A holder is cut off with payments in its log that have not committed. The payers' groups elect other leaders, and its standing prepares are recovered without those payments.
The other two disks of such a group are then lost, and the group is revived from the holder's copy. That commits the debits, and nobody makes the credits.

## Cause

Such an entry has a time before its prepare's expiry, so it takes effect. It leaves no intent, which is all that `recover` lists.

## What can be done

A recovery may cost a transaction a leg in any case, and `audit` finds this one. It would be better if `recover` listed the payments among the survivor's uncommitted entries.
