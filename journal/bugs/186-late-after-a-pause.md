# 186. A request with the default deadline could run late, if the node was paused after HTTP/2 had taken its batch

**Status:** fixed.

**Found by** reading the code, and then shown by a test of the gateway. It was not tried on real processes.

## How it showed

A write with no deadline waited on a `Pipeline` behind other batches, all read from the socket already. The node stood still for 6 s, and then started it with 5 s to go. The project's own clients always set a deadline.

## Cause

The node knew how long the latest bytes had lain in the socket, and took that from the present time. The time since they were read was left out.

## Fix

It keeps the moment at which those bytes came (`connection/roll_call.rs`). With each batch, the reader also notes that what waits behind it had come by then (`requests/stalls.rs`), so that newer bytes do not make it look fresh.

## Test

`it_does_so_too_for_a_batch_that_http2_had_taken_before`, which fails without the fix.

## Cost

The bytes that wait are only bounded from above. So a request without a deadline that comes just after such a pause can be refused as `EXPIRED` early, as in [bug 140](140-late-behind-unread-replies.md). No format changed.

Bytes that HTTP/2 reads just before a pause, and that the reader has not yet come upon, still looked fresh if newer ones were read first after it, as did bytes in the socket. That was [bug 249](249-late-behind-newer-bytes.md).

## Review

A tester who did not write the fix tried it on real processes. A write with no deadline followed a large batch, and all nodes were paused for 6 s a few milliseconds later. It was `EXPIRED` in 14 of 14 tries.
On 670c927 it ran in 13 of 14.
