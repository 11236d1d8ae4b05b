# 260. A slow TLS handshake aged the requests that came with its last message

**Status:** fixed.

**Found by:** the tester who reviewed the fix of [bug 249](249-late-behind-newer-bytes.md), which caused it. No release had it.

## How it showed

A client put off the last message of its handshake, and sent a write with it. After 1.6 s, a write with a timeout of 1 s did not run, nor after 6 s did one with no deadline. The node had never stood still.

## Cause

A handshake did not look at its socket while it waited. So the connection's first look came long after the one before, which is the sign of a stall.

## Fix

A handshake that waits looks twice a second, like any connection (`connection/listener.rs`). A look counts only if the socket is empty, since after a stall the runtime may have yet to hear of what lies there.

## Test

`a_handshake_that_was_only_slow_has_nothing_refused`, in `gateway/tests/port/stood_still.rs`, fails without the fix. The test after it shows that a real stall during a handshake still ages the write.

## Cost

Each handshake that waits takes two more turns a second on the thread for handshakes. With 3,800 silent strangers, a node used about a fifth of a core, and next to nothing before. If that thread gets no turn for over a second, this counts as a stall.
So can a stall just before the handshake, if the client answers before the node has looked again. No format changed.

## Review

A tester who did not write the fix reran the case on three real nodes, with a client that put off its first message, put off its last, or sent that in pieces, for up to 6 s.
The writes came in pipelines, and in `Execute` calls with a timeout of 1 s and with none. After 6 s all 12 behind a late last message ran, in each of five runs. Without the fix none did.
In two of those runs, at loads of 130 or more on 32 cores, some calls with a timeout of 1 s did not run, even behind a prompt handshake. The release before lost some too, and the cause was not looked for.

Bug 249 has not come back. In each run the nodes were also paused for 6.5 s, with 96 writes in their sockets and newer bytes behind them: on open connections, and behind handshakes that were new, had waited, or lacked five bytes.
None ran. On the release before, all did. After a pause of 0.3 s all ran. Beside 3,800 silent strangers, a client's handshake took no longer than before, and the node exited with 0 on SIGTERM.
The tests in `stood_still.rs` passed in ten runs of ten. Without the fix, the one for this bug failed in three of three.

**The fix had one fault, which only tests could meet.** It polled a timer on the thread for handshakes, and a timer panics once its runtime has ended. A node's runtimes for connections never end, but a test's does.
So a test that ended during a handshake could kill that thread, and fail every later test of TLS in its process. That was forced, and did not happen by chance in some 280 runs.
The reviewer moved the timer to the connection's own task. `a_port_that_ends_during_a_handshake_leaves_the_thread_for_handshakes_alive` fails without that. Two of the five runs above had this change.

A second tester read it, and found no fault. Each poll registers its waker anew, and a wake that comes during a poll is kept, so no look is lost. The timer ends with the handshake. That tester did not run its tests.
