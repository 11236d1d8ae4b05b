# 161. Reads ran long after their deadlines, once they were in the apply queue

**Status:** fixed.

**Found by:** a tester of the disks, on real processes.

## How it showed

A group of 80 MB had a cold cache, and a disk that took 8 ms to read. Of 200 reads with a deadline of 1 s, 101 were let in, and all of those ran, the last 10 s late. A write that came later waited behind them.

## Cause

A read's deadline was looked at until a quorum had confirmed it, and never again.

## Fix

The applier looks at the deadline just before each read, by the same clock as the replica, and refuses a late one as `EXPIRED`. Entries are applied as before, whatever the time.

## Test

`a_read_whose_deadline_passes_behind_other_reads_is_not_run`

## Cost

A look at the clocks for each read that goes to the apply pool. A read that has begun still runs to its end, and reads that are in time still hold up the writes behind them.

## Review

No fault was found. In the first case 7 reads now ran and 94 expired, none ran late, and the later write took 10 ms. The applier's clock is the replica's, and only reads are dropped, so copies cannot come to differ.
Jumps of the clock were not tried.
