# 543. Half of the clocks won as a node lost a neighbour

**Status:** fixed. The test is seed 170000038 in `fifty_seeds_date_writes_by_most_clocks_though_a_zone_or_a_half_is_wrong_for_minutes`.

**Found by:** the simulator.

## How it showed

Eight nodes restarted, four of them with clocks four hours behind. Six seconds later most nodes took that time as their present, and a write got the date of the crash.

## Cause

A new map took a neighbour from one node. Its monitor judged the clocks at once, and only then was told that one more [further clock](../149-one-interval.md#whose-clocks) counted.
So four were most of seven, and the others took their present from that node. The first guess, that the oracle had dropped an excuse, was wrong.

## Fix

The further clocks are counted first (`coordinator/company.rs`).

## Cost

None.
