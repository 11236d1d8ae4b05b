# 455. Two clocks of four that were 2 s behind stopped every write

**Status:** fixed. The test is `four_nodes_that_start_in_turn_take_writes_though_two_clocks_are_behind`.

**Found by:** an independent test of the fixes, before they were released.

## How it showed

Four nodes restarted a second apart, those with right clocks first. Every write then got `BUSY`, "too few clocks agree". No release had this.

## Cause

[The rule for the present](../144-the-present.md) tried only one time: the later of the median and the last that was agreed. Only two clocks had reached that, though all four bore out the median.

## Fix

A boot that has heard every clock in reach, and still has no present, takes the latest time that most bear out. If just half are far behind ledger time, they have no say, as was so for one of two.

## Cost

Writes are then dated by the earlier half, up to a minute early. Halves that start over a minute apart, with neither far behind ledger time, still refuse writes: nothing says which is right.
