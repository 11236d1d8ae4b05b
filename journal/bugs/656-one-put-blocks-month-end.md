# 656. One `put` made every earlier trial balance and export fail, a day later

**Status:** fixed. The test is `month_end_outlasts_the_expiry_of_plain_changes`.

**Found by:** a trial of the product as a payments company would use it.

## How it showed

An account was opened by `put`. Once that change had expired, no cut could be made before it, and the account's first monthly statement was too old.

## Cause

A group refused any cut before the last change that any of its accounts had lost, whatever that change was.

## Fix

An account's opening no longer expires by age, and a sum of balances asks only whether a change of a balance is lost. [Entry 175](../175-month-end.md) has the options.

## Cost

An account that is never changed keeps up to 32 changes until `history expire`.
