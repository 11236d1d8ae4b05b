# 195. Under a long gRPC timeout, a write without a deadline could wait for over a minute and still run

**Status:** fixed.

**Found by** a tester of the clients, on real processes.

## How it showed

A `Pipeline` had a timeout of an hour, and large replies lay unread. A write with no deadline waited behind them for 70 s, and then ran. The API allows it 60 s at most.
The project's own clients always set a deadline.

## Cause

The limit of 60 s was counted from when the batch was read. Bugs [140](140-late-behind-unread-replies.md) and [186](186-late-after-a-pause.md) had mended that only for calls with no timeout.

## Fix

The limit counts from the request's arrival, like the default, for `Execute` too (`gateway/requests/deadline.rs`).

## Test

`the_limit_on_a_long_timeout_counts_from_the_arrival_and_not_from_the_reading`, which fails without the fix. The reproduction now gets `EXPIRED`.

## Cost

None was found, and no format changed.

## Review

A tester who did not write the fix found one wait that it missed, which is [bug 205](205-wait-for-the-ping.md).
