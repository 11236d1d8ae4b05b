# 359. A flood of payments to a few merchants got quiet writes refused

**Status:** open, though far fewer are missed. The test is `a_flood_of_payments_from_quiet_payers_to_hot_merchants_costs_no_quiet_write`, and the expected failure is `sale` in [targets.toml](../../known-issues/targets.toml).

**Found by:** an independent run of the benchmark, with more payments than the cluster carries.

## How it showed

With 55,000 payments a second offered to five merchants, 5 to 12% of the quiet writes were missed.

## Cause

Admission judged a payment by its first account's group alone. Each payer is quiet, so a full node could not tell the flood from the quiet writes.
That comes from reading the code. The benchmark's misses were not traced.

## Fix

The client port also counts the heat of payments' further legs, in a table of its own. A nearly full node judges a payment by its hottest leg, and refuses it before it is decoded.

Three runs of each build, by turns, with the `quick` profile on 32 idle cores:

| Build | Quiet writes missed | Quiet p99 | Payments a second | The limit's p99 |
|---|---|---|---|---|
| b7620627 | 20,662, 14,355 and 24,545 | Over 1% missed | 27,200 to 28,600 | 2.6 to 2.8 ms |
| b44756b3 | 892, 1,260 and 791 | 47 to 48 ms | 25,200 to 26,100 | 2.6 to 2.8 ms |

The remaining misses have not been traced.

## Cost

On a nearly full node, every payment that shares a hot fee account may be refused, whichever shop it is for. The table takes about 0.5 MiB.
