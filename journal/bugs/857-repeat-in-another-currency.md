# 857. A repeat that names the wrong currency is reported as done

**Status:** fixed in 0.4.0.

**Found by:** a trial of the features for money, as a payments company would use them.

## How it showed

After `transfer b a 50 --currency EUR --key k1`, the same with `--currency USD` exits 0 and says that it has been paid already. A `hold` that is repeated with another currency or lifetime exits 0 too. Nothing changes in either case, and under a new key or id the wrong currency is declined.

## Cause

A repeat is recognised before any rule is checked, so that it gets the same answer after a freeze. Only the payees and the amounts are compared, as the guide says.

## Fix

The clients already read the first payment's change, for its time. They now compare its legs' currencies too, and report `KeyReused` if both name one and those differ. The stored terms cannot gain the currency, since a payment that was made before its accounts were opened has none.
If that change has expired, or cannot be read in time, they read the rules of each account whose leg names a currency. An account's currency never changes, so no earlier payment can have named another.
If that read fails too, the call fails, and may be repeated.

A repeated hold reads the account's currency, and stays declined if it named another. Its lifetime is not compared, since a caller may well count that from the present.

## Test

The conformance test of rules, and `a_repeat_in_another_currency_is_a_reuse_of_its_key_though_its_history_has_expired`, in all four clients.

## Cost

One read for each repeated hold, and one for each leg of a repeated transfer whose history has expired.
