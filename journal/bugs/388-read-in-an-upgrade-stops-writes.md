# 388. During a rolling upgrade, one read stopped all writes to its groups

**Status:** fixed. The test is `a_read_gives_up_and_opens_its_gates_if_a_group_goes_on_changing_though_writes_are_held_back`.

**Found by:** an independent test of the fixes, before they were released.

## How it showed

With syncs of 150 ms in a mixed cluster, groups took no write for the 59 s of a read of several accounts.

## Cause

A leader of 0.3.0 holds writes back for only 100 ms, so every pass differed. Since the fix of bug 314, the read went on until its deadline, and kept the other gates shut.

## Fix

A read gets `BUSY` and opens its gates after eight passes that have taken a second.

## Cost

Such a read can starve until the upgrade is over, as it did in 0.3.0.
