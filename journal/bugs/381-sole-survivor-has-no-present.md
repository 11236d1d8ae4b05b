# 381. A sole survivor that had restarted had no present

**Status:** open, since its fix was undone. The expected failure is [sole_survivor.py](../../known-issues/plain/sole_survivor.py).

**Found by:** an independent test of the fixes of ledger time.

## How it showed

Two disks of three were destroyed, and the third node restarted. After `cluster recover`, statements through any date after the last write got `BUSY`. No release had this.

## Cause

Since [the fix of 281](281-one-clock-moves-ledger-time.md) a new boot waits for a second clock, and there was none left.

## Fix

This worked in 9bf094ad, but was undone with [the fix of 380](380-a-minority-moves-ledger-time.md), on which it was built.
A member of the metadata group whose neighbours' disks are all declared destroyed takes the time from its own clock, once, and goes on by the monotonic one.

## Cost

None at present. If that clock is ahead just then, it moves ledger time, since nothing is left to check it against. Nothing in speed or format.
