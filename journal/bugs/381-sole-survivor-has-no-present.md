# 381. A sole survivor that had restarted had no present

**Status:** fixed. The test is `a_sole_survivor_that_has_restarted_has_a_present`.

**Found by:** an independent test of the fixes of ledger time.

## How it showed

Two disks of three were destroyed, and the third node restarted. After `cluster recover`, statements through any date after the last write got `BUSY`. No release had this.

## Cause

Since [the fix of 281](281-one-clock-moves-ledger-time.md) a new boot waits for a second clock, and there was none left.

## Fix

A member of the metadata group whose neighbours' disks are all declared destroyed takes the time from its own clock, once, and goes on by the monotonic one.
It still [dates no write](../144-the-present.md) until a second clock bears that out.

## Cost

Nothing in speed or format. If that clock is ahead just then, it moves ledger time, since nothing is left to check it against.
