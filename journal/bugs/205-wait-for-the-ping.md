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

## Review

On real processes, with a timeout of an hour and the node's side held for 66 s, no write ran: not 20 on each of three streams of one connection, nor four of 50 kB. Later writes on those three streams ran.
So did one on a stream that had been idle for 66 s, and all on one that was in use for 70 s. Writes that were sent once a second during the hold all failed, even the last, as the cost above says.
