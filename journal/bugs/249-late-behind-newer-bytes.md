# 249. A write with no deadline ran however late, if its paused node got newer bytes on that connection

**Status:** fixed.

**Found by:** a tester of the core, on real processes. It is what [bug 186](186-late-after-a-pause.md) had left.

## How it showed

Three nodes were paused, and a write with no deadline was sent down an open `Pipeline`. After 7 s another call was made on that connection, and the nodes resumed. The write ran, in 4 tries of 4.
The project's own clients always set a deadline.

## Cause

The kernel tells only when a socket's latest bytes came, and the node gave that age to all that was unread. The same held for `Execute`, for a gRPC timeout, and for a connection that was yet to be accepted.

## Fix

Each connection looks at its socket twice a second, even while it is idle. If two looks are over a second apart, all that it reads until the socket is empty is dated from the first (`connection/absence.rs`).
It then reads nothing for a few turns of its runtime, so that the calls see that date before newer bytes replace it. For a new connection, the first look is when it was made, or the last at which its TLS handshake still waited for the client.

## Test

The three in `gateway/tests/port/stood_still.rs` that stop the node fail without the fix. The fourth shows that an idle connection has nothing refused. The tester's case now ends as `EXPIRED`, 3 times of 3.

## Cost

A request without `deadline_unix_micros` that comes late in such a stall, or just as it ends, is aged by all of it and by up to 0.5 s more. So it can be refused as `EXPIRED` early, and then has no effect.
After the stall each connection waits about 10 ms. An idle one is woken twice a second, which was not measured. No format changed.

A stall of under a second can still go uncounted. Counting those would cut short the timeouts of sound calls on a node that is only busy.

## Review

A second tester paused three nodes for 6.5 s, 4 times without TLS and 4 times with it. Each time some 5,000 writes lay in 42 connections, with newer bytes behind them: in open and new pipelines, in `Execute` calls with and without a timeout, and behind an unfinished TLS handshake.
None ran. On the release before, nearly all did. After a pause of 1.2 s all ran, and so did those sent later on the same connections. A node that is only busy was not tried beyond a crowded machine.
The new tests passed in 8 runs of 8, of which 4 were stopped again and again for 1.1 s.

The fix caused [bug 260](260-slow-handshake-ages-requests.md).
