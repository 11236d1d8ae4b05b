# 853. One account without rules could block the trial balance of every currency

**Status:** fixed in 0.4.0.

**Found by:** a trial of the features for money, as a payments company would use them.

## How it showed

After `put stray balance much`, which any application may do, `trial-balance --currency EUR` failed and named that account. It has no currency, and so no part in the sum.

## Cause

The command added up all accounts, and chose the currency afterwards.

## Fix

With a currency it passes over the accounts without rules. `Accounts.Sum` takes no currency, and still fails, as does a trial balance of everything.

## Test

`a_trial_balance_never_adds_one_currency_to_another`.

## Cost

None.
