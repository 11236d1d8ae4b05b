# 381. A sole survivor that had restarted had no present

**Status:** open in part. The test is `a_sole_survivor_that_has_restarted_has_a_present`, with `a_sole_survivor_follows_the_correction_of_a_clock_that_was_far_behind_ledger_time`. The expected failure is `a_sole_survivor_follows_the_correction_of_a_clock_that_resumed_where_it_had_stopped`.

**Found by:** an independent test of the fixes of ledger time.

## How it showed

Two disks of three were destroyed, and the third node restarted. After `cluster recover`, statements through any date after the last write got `BUSY`. No release had this.

## Cause

Since [the fix of 281](281-one-clock-moves-ledger-time.md) a new boot waits for a second clock, and there was none left.

## Fix

A member of the metadata group whose neighbours' disks are all declared destroyed takes the time from its own clock, once, and goes on by the monotonic one.
It takes it anew for as long as what it took is far behind ledger time. An independent test of the fixes showed that it had ignored such a correction.
It still [dates no write](../144-the-present.md) until a second clock bears that out.

## Cost

Nothing in speed or format. If that clock is ahead just then, it moves ledger time, since nothing is left to check it against.

## What is left

A survivor whose clock was behind, but not far behind ledger time, ignores its correction until it restarts or a second node joins.
That step looks just like a jump of a right clock, which would move ledger time for good.
