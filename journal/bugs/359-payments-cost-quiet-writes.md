# 359. A flood of payments to a few merchants got quiet writes refused

**Status:** fixed. The test is `a_flood_of_payments_gives_way_to_bursts_of_quiet_writes`, with `a_flood_of_payments_from_quiet_payers_to_hot_merchants_costs_no_quiet_write`. The scenario is [sale.toml](../../known-issues/sale.toml).

**Found by:** an independent run of the benchmark, with more payments than the cluster carries.

## How it showed

With 55,000 payments a second offered to five merchants, 5 to 12% of the quiet writes were missed.

## Cause

Admission judged a payment by its first account's group alone. Each payer is quiet, so a full node could not tell the flood from the quiet writes.
That comes from reading the code.

The misses that remained were traced in one run. All 1,626 were refusals at the client port, on all five nodes, in bunches throughout the run. None was late.
1,587 were `heavy_connection`, and the rest `heavy_group`. Most were for groups with hardly any heat, and none of them counted as light.

Payments keep a node full, at its least window of 448. A full node spares the coolest groups only if they asked, in the last 20 ms, for under three quarters of what it answers.
So after any short burst not even the coolest were light, and they were refused although payments took two fifths of the node's answers.

## Fix

The client port also counts the heat of payments' further legs, in a table of its own. A nearly full node judges a payment by its hottest leg, and refuses it before it is decoded.

Three runs of each build, by turns, with the `quick` profile on 32 idle cores:

| Build | Quiet writes missed | Quiet p99 | Payments a second | The limit's p99 |
|---|---|---|---|---|
| b7620627 | 20,662, 14,355 and 24,545 | Over 1% missed | 27,200 to 28,600 | 2.6 to 2.8 ms |
| b44756b3 | 892, 1,260 and 791 | 47 to 48 ms | 25,200 to 26,100 | 2.6 to 2.8 ms |

Admission now also sums, over about 640 ms, the payments to hot groups that it has let in, and what quiet requests have asked for beyond what was answered.
While the second is less, refusing payments is enough, and every quiet request is spared (`gateway/admission/precedence.rs`). Without such payments nothing changes.
Sparing them whenever any such payment was let in would have let a flood over quiet groups fill the node, so that was not built.

| Build | Waiting for the host's CPUs | Quiet writes missed | Quiet p99 | Payments a second | The limit's p99 |
|---|---|---|---|---|---|
| Traced, without the sums | 9 s | 1,571, and 55 in the warm-up | 52 ms | 24,500 | 3.0 ms |
| Traced, with them | 15 to 18 s | 0 and 0 | 47 and 50 ms | 24,100 and 23,800 | 2.9 and 2.7 ms |
| be0b9a14 | 9 to 54 s | 0, 0 and 0 | 55, 59 and 51 ms | 21,700, 24,600 and 23,900 | 3.3, 2.8 and 2.8 ms |
| bab260b5 | 670 to 910 s | 0, 136 and 61,921 | 100 ms, 154 ms, and over 1% missed | 11,200, 7,700 and 6,300 | 7.8, 13.6 and 11.9 ms |

The last three ran on a starved host, and their misses were not traced. The quiet load alone may at times have been more than it carried, but no run shows that.

## Cost

On a nearly full node, every payment that shares a hot fee account may be refused, whichever shop it is for. The table takes about 0.5 MiB.
A flood over quiet groups that begins beside such payments is shed a little later.
