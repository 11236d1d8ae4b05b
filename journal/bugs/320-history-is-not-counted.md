# 320. An account's size left out its history

**Status:** fixed. The tests are `an_account_that_fills_a_disk_with_its_history_is_refused_first` and `a_large_account_is_refused_as_any_leg_of_a_payment`.

**Found by:** an independent test of the store.

## How it showed

One account kept replacing three documents. It was never named or refused, and its history filled the disks until all 59 other accounts were refused too.

## Cause

Only the files of entries and numbers were counted. Of a payment, only the first leg in each group was checked against the refused accounts.

## Fix

The files of history count too, and so does each leg that writes.

## Cost

A busy merchant can now be refused payments for the size of its history, shortly before the disk would have refused everyone's.
