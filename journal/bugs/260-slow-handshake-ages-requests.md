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

Each handshake that waits takes two more turns a second on the thread for handshakes, which was not measured. If that thread gets no turn for over a second, this counts as a stall.
So can a stall just before the handshake, if the client answers before the node has looked again. No format changed.
