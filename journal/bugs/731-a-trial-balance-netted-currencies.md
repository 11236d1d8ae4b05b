# 731. A trial balance added dollars to yen

**Status:** fixed in 0.4.0.

**Found by:** a trial as a payments company's ledger.

## How it showed

With the dollars out by −100 and the yen by 100, `quillmark trial-balance` printed 0.

## Cause

The servers knew no currencies, so the command added up every account.

## Fix

It [sums each currency by itself](../232-surveys.md), and `--check` fails unless each is zero. Accounts without rules have no currency, and can be told apart only by `--prefix`.

## Test

`a_trial_balance_never_adds_one_currency_to_another`.

## Cost

None. The same change made it quicker.
