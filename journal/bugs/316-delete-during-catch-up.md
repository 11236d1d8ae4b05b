# 316. One large delete during a catch-up stopped its group for minutes

**Status:** fixed. The test is `a_heavy_write_during_a_catch_up_holds_up_no_read_and_no_write_for_long`.

**Found by:** an independent test of stalls and slow links.

## How it showed

Every read and write got `BUSY` for 103 s after all three copies were current.

## Cause

The delete's weight of 21 MB was charged at the lagging follower's rate, to the clock that paces hot groups. That debt had no bound, held reads too, and outlived the catch-up.

## Fix

The debt is kept with the catch-up that causes it, and ends with that. It is 2 s at most, refuses nothing, and reads pass it.

## Cost

A group can now always write one entry in 2 s. A follower whose link carries less than that catches up only when the load eases.
