# 29. A write ran after its gRPC deadline, though it had been cancelled

**Status:** fixed.

## How it showed

With only a gRPC timeout, 50 of 50 writes ran up to 4 s late, after the nodes had been paused or the client's packets lost.

## Cause

The timeout was counted from when the node had read the message, and nothing asked whether the caller was still there.

## Fix

- The timeout counts from the call's headers, less the time that the kernel says they lay in the socket.
- A write with no absolute deadline starts only after a roll call: an HTTP/2 PING, whose answer comes behind any cancellation that the client has sent (`gateway/connection/roll_call.rs`). A `Pipeline` with a timeout has one when it opens.
- No `Execute` starts before the server has looked whether it came with its cancellation.
- The leader looks again just before it proposes, and refuses a request whose call or stream has ended. What was proposed is left alone.

**What cannot be seen.** `grpc-timeout` is a length of time, so a call that was delayed has the same bytes as a fresh one. Only its cancellation tells them apart. If the client's time runs out after it has answered the PING, and that cancellation is still on its way,
or if a proxy answers the PING and holds the cancellation, the write may be proposed late. It is late by no more than the delay that the node could not measure: the call's time on its way, and in the socket if newer bytes came behind it. `deadline_unix_micros` has no such gap.

## Test

The five in `gateway/tests/port/cancelled.rs`, and `a_cancelled_write_is_refused_unless_it_was_proposed_already`.

## Cost

One more round trip to the caller for each `Execute` that writes and names no deadline. Calls on one connection share it. A caller that does not answer PINGs, as HTTP/2 demands, gets `EXPIRED` for those.
Every client connection's frames are counted, and a read after 10 ms of quiet costs a system call. Neither was measured. The project's clients need no roll call.
