# 279. One wrong clock deleted new history

**Status:** fixed. The test is `a_clock_that_starts_far_ahead_expires_nothing`, with the others in the simulator's `staged/aging.rs` and its seeds from 260 million.

**Found by:** two independent tests, of transactions and of suspected faults.

## How it showed

After a power cut, one of two running nodes had its clock three days ahead. Within 30 s, half of the accounts had lost changes that were a minute old, on all copies. A clock that stepped while its node was cut off did the same.

## Cause

A leader took the age limit from its own clock, even while it knew that to be in dispute, and kept the limit for a whole round.

## Fix

Each step of an expiry needs [a permit](../135-expiry-needs-a-majority.md). Its limit comes from the time that a majority agreed on, both when it was asked for and at that step, and from a map that was confirmed in between.
Changes that were dated while the clocks were in dispute age by the clock that dated them. Only the nodes that saw the dispute know that, and they forget it if they restart.

## Cost

Nothing expires by age while no majority of clocks agree, and nothing at all without a majority of the metadata group. A node that is expiring asks that group every 2 s. No format changes.
