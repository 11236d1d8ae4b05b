# 282. One number in a call ended ledger time

**Status:** fixed. The test is `every_call_that_names_a_time_refuses_one_that_is_yet_to_come`, with `writes_are_refused_once_ledger_time_has_run_out`.

**Found by:** a review of the design, and an independent test of the guards.

## How it showed

After `GetHorizon`, `ReadMembership`, `Revive` or `AskFeed` with a time of 2^64-1, all writes had one time. Statements lost them, and no copy passed its proof. An empty `Load` dated them in 2262.

## Cause

Each call raised ledger time to its caller's number, unchecked. At the end the counter saturated, and each page of history overwrote the last.

## Fix

All such numbers go through `Clock::accept`, which takes only a time that is near. For any other the node asks the rest for theirs, and gives `OUT_OF_RANGE` unless one has reached it.
A `Load` must bring its backup's time, so it is taken only during a restore. A leader refuses writes once the counter is near its end.

## Cost

One comparison for each batch of requests. A node that lags in a cluster whose time is far ahead makes one round of calls. History that was already overwritten stays lost.
