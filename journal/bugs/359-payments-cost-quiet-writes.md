# 359. A flood of payments to a few merchants got quiet writes refused

**Status:** fixed in admission, but not confirmed on real nodes. The test is `a_flood_of_payments_from_quiet_payers_to_hot_merchants_costs_no_quiet_write`.

**Found by:** an independent run of the benchmark, with more payments than the cluster carries.

## How it showed

With 55,000 payments a second offered to five merchants, 5 to 12% of the quiet writes were missed.

## Cause

Admission judged a payment by its first account's group alone. Each payer is quiet, so a full node could not tell the flood from the quiet writes.
That comes from reading the code. The benchmark's misses were not traced.

## Fix

The client port also counts the heat of payments' further legs, in a table of its own. A nearly full node judges a payment by its hottest leg, and refuses it before it is decoded.

The benchmark needs an idle machine, and has not been run again. Quiet writes that are missed for another reason, such as being late, would remain.

## Cost

On a nearly full node, every payment that shares a hot fee account may be refused, whichever shop it is for. The table takes about 0.5 MiB.
