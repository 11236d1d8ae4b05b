# 760. A read tells a time that no call may name

**Status:** fixed.

**Found by:** seed 200000128, once the simulator's oracle no longer excused such times.

## How it showed

A plain read was told the time 22. A client that passed it on, as the start of a statement or of the feed, was refused for giving a time in the wrong unit.

## Cause

Until a new cluster has agreed on the time, ledger time only counts. An entry that no client has asked for, such as a change of members, gives its group such a time. Statements already waited for a date, but other reads told the group's time as it was.

## Fix

A read tells 0 in place of such a time. No write has one, so that says the same. The oracle now excuses no such time at all, not even after a leap.

## Test

`a_read_tells_no_time_that_has_only_been_counted`, and every seed with payments.

## Cost

None.
