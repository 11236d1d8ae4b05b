# 343. Python's `close()`, or any call, could hang in a signal handler

**Status:** fixed. The test is `a_signal_handler_can_call_and_close_at_any_point_of_a_call`.

**Found by:** an independent test of the clients.

## How it showed

3 of 108 busy workers whose SIGTERM handler closed the client never ended.

## Cause

A call held a lock while it handed its work to the loop, and the handler took that lock on the same thread. A reentrant lock would not do: the caller also holds the lock of its `concurrent.futures.Future` at times, and the loop would wait for that while the handler waits for the loop.

## Fix

The caller holds no lock. Only the loop's thread keeps the set of open calls, and an outcome comes back through a `SimpleQueue`, which is reentrant.

## Cost

None is known.
