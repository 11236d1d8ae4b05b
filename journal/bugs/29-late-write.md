# 29. A write ran after its gRPC deadline, though it had been cancelled

**Status:** fixed.

**Found by:** the review of commit 7c70588.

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
or if a proxy answers the PING and holds the cancellation, the write may be proposed late. It is late by no more than the delay that the node could not measure: the call's time on its way, and until [bug 249](249-late-behind-newer-bytes.md) was fixed, any pause in the socket if newer bytes came behind it. `deadline_unix_micros` has no such gap.

## Test

The five in `gateway/tests/port/cancelled.rs`, and `a_cancelled_write_is_refused_unless_it_was_proposed_already`.

## Cost

One more round trip to the caller for each `Execute` that writes and names no deadline. Calls on one connection share it. A caller that does not answer PINGs, as HTTP/2 demands, gets `EXPIRED` for those.
Every client connection's frames are counted, and a read after 10 ms of quiet costs a system call. Neither was measured. The project's clients need no roll call.

## Review

A second reader broke it in two ways, both on a `Pipeline` that was already open.

- A batch that came in one packet with its stream's cancellation ran in 48 tries of 150, when a gateway thread served the connection. The reader had handed it on before the server looked at the cancellation. It now lets the server look first, which costs each batch one turn of its thread's queue.
- The default deadline of 5 s ran from when the batch was read. After a pause of 7 s, 2 writes of 2 ran. It now runs from the batch's arrival, as for `Execute`.

Now none of either runs. `a_batch_that_arrives_with_its_streams_cancellation_is_not_started` and `the_default_deadline_in_a_pipeline_counts_the_time_that_the_node_stood_still` fail without the changes.

The PINGs held. Over TLS, grpcio with 600 calls open, grpc-js with 200, grpclib, and a strict HTTP/2 parser that read in dribbles through a 4 kB socket buffer made 24,057 writes among 1,217 large reads.
No call failed, no frame was malformed, and every count was exact. The write of a client that answered no PING did not run. No proxy was tried, nor gRPC for Go or Java.
