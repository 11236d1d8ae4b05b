# 121. A cut of the client port stopped a node's scrubber for good

**Status:** fixed.

**Found by:** the second reader of bugs 95 to 98.

## How it showed

The client ports were cut for 45 s during a comparison, while the peer links stayed up. The kernel had been set to give a connection up sooner than usual. Eighty seconds after the cut, nothing more had been compared or skipped.
A move that compares, or `keep-copy`, waits in the same way.

In one run the scrubber stood still for three minutes with no cut at all, just after a burst of large writes. One node had read nothing, and none of its threads was blocked.

## Cause

Since [bug 96](96-large-group-is-never-scrubbed.md) a reading is awaited for as long as its node is heard, and that is judged on the peer links. The node that read gave the connection up when its answer could not be delivered.
The caller had nothing to send, and so never learned of that.

The second stall fits a race that was then found by reading. A reading that tires of waiting takes its snapshot at once, but finds no appointment if the group's writer is just trying to keep it.
If too much is unflushed, the writer puts it back, and nobody asked again. That reading ended only after ten minutes, and would have held up a move as long.

## Fix

The Rust client's connections, which the scrubber uses, have TCP keepalive. A silent one is probed every 15 s. A reading asks for its snapshot until it has one.

## Test

`a_silent_connection_is_probed` checks that the kernel's timer is set. The cut itself needs root, and was staged by hand: in three runs the scrubber went on within 25 s of its end.
`a_reminder_that_finds_no_appointment_is_repeated` uses a stand-in for the store. The race has not been staged on purpose.
A second reader saw the first test fail without the keepalive, and the second with a single reminder.

## Cost

One small packet each way every 15 s on an idle connection. One that is cut off for about two and a half minutes is closed, and dialled again when it is needed.
