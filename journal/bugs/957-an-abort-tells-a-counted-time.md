# 957. An aborted write tells a time that no call may name

**Status:** fixed before any release had it.

**Found by:** the simulator's seed 493002362, which fails with "request 15 was told 2, which is no time in nanoseconds".

## Cause

It is [bug 760](760-a-read-tells-a-counted-time.md) in a write. A write that changes nothing reports its group's time, and in a new cluster that may have only been counted so far.

## Fix

Such a write tells 0 in place of that time, as a read does. Its reply is stored for resends, so entries of earlier releases keep their rule.

## Test

`an_abort_tells_no_time_that_has_only_been_counted`. The seed now passes.

## Cost

One call for each write.
