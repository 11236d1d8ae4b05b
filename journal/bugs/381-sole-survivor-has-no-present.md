# 381. A sole survivor that had restarted had no present

**Status:** fixed. The test is `a_sole_survivor_that_has_restarted_has_a_present`, with `a_sole_survivor_follows_the_correction_of_a_clock_that_was_far_behind_ledger_time` and `a_sole_survivor_follows_the_correction_of_a_clock_that_resumed_where_it_had_stopped`.

**Found by:** an independent test of the fixes of ledger time.

## How it showed

Two disks of three were destroyed, and the third node restarted. After `cluster recover`, statements through any date after the last write got `BUSY`. No release had this.

## Cause

Since [the fix of 281](281-one-clock-moves-ledger-time.md) a new boot waits for a second clock, and there was none left.

## Fix

A member of the metadata group whose neighbours' disks are all declared destroyed, and which has no present, goes by its own clock as a cluster goes by [most of its clocks](../149-one-interval.md).
So it follows a step ahead once that has lasted a minute. The first fix took the time only once, and an independent test showed that it ignored a correction.
It still [dates no write](../144-the-present.md) until a second clock bears that out.

## Cost

Nothing in speed or format. If that clock is ahead at the start, or for over a minute, it moves ledger time, as in 0.3.0. [Nothing tells that from a correction](../149-one-interval.md#what-no-rule-can-do).
