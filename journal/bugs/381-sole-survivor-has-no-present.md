# 381. A sole survivor that had restarted had no present

**Status:** the fix was withdrawn, since it let [one wrong clock misdate all later writes](955-old-map-trusts-the-survivors-clock.md). The refusal is now [a cost of the design](../370-a-fixed-number-of-clocks.md#the-price).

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
