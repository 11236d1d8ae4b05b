# Small frames, and why the gateway drives h2 itself

**Status:** in use.

## The problem

A `Pipeline`'s reader stops when its client leaves replies unread, and relied on HTTP/2's flow control to hold that client back.
But h2 0.4.21 charges each unread frame of under 256 bytes to a budget of half the connection's window, and closes the connection when that is spent. Every write in flight on it then has an unknown outcome.

That was first only read. A real h2 client that sent 60,000 batches of about 11 bytes, each in a frame of its own, lost its connection within 0.1 s on the smallest node.
It did so behind unread replies, as expected, and also in a plain burst, where nothing had stopped: h2 read the socket faster than the reader got turns.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| Drain the stream into a bounded buffer | hyper gives the client room for more with each frame that is taken. So the buffer fills, and then h2 does as before. |
| Widen the connection's window, and so the budget | It would take about 50 stream windows in place of 4. That window is also the bound on calls that wait unread, and each frame's record would be memory that nothing counts. |
| Stop reading the socket | The client's window updates, which the replies need, would wait behind its requests for ever. |
| **Drive h2 without hyper** | 320 lines of our own. |

## The choice

Each stream's task takes frames from h2 as they come, and joins the small ones. The client is given room only as the reader reads (`gateway/connection/inflow.rs`).
So a stream holds about its window's worth of memory whatever its frames, which is what is counted for it. The connection pauses after 1,024 frames, so that those tasks get their turn. hyper still serves HTTP/1.1.

## The cost

A batch passes through one more task, on the same thread. That was not timed on a quiet machine.

grpcio made `Execute` writes without deadlines to three nodes, alternately with this change and [the new roll call](56-roll-call.md), and with neither. The machine's load was 85 on 32 cores, so these show only that nothing collapsed. Every sum was exact.

| Callers, and their values | Writes in a run, before | After |
|---|---|---|
| 1, of 10 bytes, for 3 s | 730, 948, 884 | 677, 793, 1,104 |
| 500, of 10 bytes, for 5 s | 22,815, 34,855, 28,499 | 31,486, 33,325, 39,746 |
| 50, of 30 kB, for 4 s | 5,413 to 10,024 in eight runs | 3,329 to 9,924 |

## Tests

The three in `gateway/tests/port/small_frames.rs`, of which two were run before the change, and failed.
The PING that ends a dead connection has no test, since it takes 80 s. By hand, a silent client was closed after that long, and one that answered was kept.
