# 315. With syncs of half a second, no payment committed

**Status:** fixed. The tests are `every_kind_of_request_to_a_hot_account_succeeds_at_any_pace` and `every_kind_of_request_to_a_hot_account_succeeds_though_only_some_groups_are_slow`.

**Found by:** an independent test of transactions, and an independent check of clients' requests against the promises.

## How it showed

Plain writes succeeded, and every payment between two groups got `BUSY`, whatever its deadline.

## Cause

A vote had 500 ms, and any other step 1.2 s.

## Fix

The time for a vote grows with the home's commit, and with that group's last vote. One that is late all the same ends only the attempt: the request waits for it, and is then begun again with more time.
Other steps have 10 s. [The design](../140-waiting-for-events.md) lists every constant of time.

## Cost

A payment to a group that has stopped, though its nodes are not known to be down, gets `BUSY` near its deadline and not after half a second. Its other accounts are still freed after about 0.6 s. A coordinator keeps a copy of each request.
