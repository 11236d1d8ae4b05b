# 857. A repeat that names the wrong currency is reported as done

**Status:** open.

**Found by:** a trial of the features for money, as a payments company would use them.

## How it showed

After `transfer b a 50 --currency EUR --key k1`, the same with `--currency USD` exits 0 and says that it has been paid already. A `hold` that is repeated with another currency or lifetime exits 0 too. Nothing changes in either case, and under a new key or id the wrong currency is declined.

## Cause

A repeat is recognised before any rule is checked, so that it gets the same answer after a freeze. Only the payees and the amounts are compared, as the guide says.

## Fix

None yet. An account's currency never changes, so a client could compare it when it finds a repeat, for one more read. The stored terms cannot gain it, since a payment that was made before its accounts were opened has none.
