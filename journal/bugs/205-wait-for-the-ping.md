# 205. The first writes of a `Pipeline` with a long timeout could still wait for over a minute and run

**Status:** fixed.

**Found by** a tester of the fix of [bug 195](195-limit-on-a-long-timeout.md), on real processes.

## How it showed

A client opened a `Pipeline` with a timeout of an hour, and sent a write with no deadline. A proxy held what the node sent for 70 s. The write had not run by then, and then it ran, in both of two runs.
The API allows it 60 s at most. The project's own clients always set a deadline.

## Cause

The node reads a stream that has a timeout only once the caller has answered a PING. That answer was then the connection's latest arrival, so the batches that had waited for it looked fresh.

## Fix

What waits at that point counts from the call's arrival (`gateway/requests/pipeline.rs`). `Execute` already did so.

## Test

`the_limit_on_a_long_timeout_counts_the_wait_for_the_callers_answer`, which fails without the fix. The reproduction now gets `EXPIRED`, and a write that is held for 20 s still runs.

## Cost

A write with no deadline that is sent during that wait has less than 60 s, by as long as the call had been open. No format changed.
