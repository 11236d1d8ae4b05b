# 121. A cut of the client port stopped a node's scrubber for good

**Status:** fixed.

## How it showed

The client ports were cut for 45 s during a comparison, while the peer links stayed up. The kernel had been set to give a connection up sooner than usual. Eighty seconds after the cut, nothing more had been compared or skipped.
A move that compares, or `keep-copy`, waits in the same way.

## Cause

Since [bug 96](96-large-group-is-never-scrubbed.md) a reading is awaited for as long as its node is heard, and that is judged on the peer links. The node that read gave the connection up when its answer could not be delivered.
The caller had nothing to send, and so never learned of that.

## Fix

The Rust client's connections, which the scrubber uses, have TCP keepalive. A silent one is probed every 15 s.

## Test

`a_silent_connection_is_probed` checks that the kernel's timer is set. The cut itself needs root, and was staged by hand.

## Cost

One small packet each way every 15 s on an idle connection. One that is cut off for about two and a half minutes is closed, and dialled again when it is needed.
