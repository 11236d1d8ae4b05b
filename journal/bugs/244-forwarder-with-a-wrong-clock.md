# 244. A forwarder with a wrong clock had writes run after their timeout

**Status:** fixed.

**Found by:** a tester of the clients, by reading. A developer then showed it on real processes.

## How it showed

A node was cut off from its peers' links, but not from their client ports, and its clock was set 30 s ahead. A proxy held what it forwarded for 4 s. Both writes that went that way had a gRPC timeout of 1 s, and ran about 3 s after it.

## Cause

The forwarder turns a timeout into a deadline by its own clock, which nothing corrects while it is cut off. [The leader took that as exact](32-forwarding-invalid.md), up to 60 s ahead, and did not ask whether the forwarder still waited.
Requests with `deadline_unix_micros`, as all from the project's clients, were not affected.

## Fix

The forwarder also says how long it will still wait, in the header `quillmark-time-left`, and the leader takes the earlier of the two deadlines (`requests/deadline.rs`).
It starts such a write only when the forwarder has answered a PING, as it does for any caller with only a timeout (`requests/execute.rs`).

## Test

`a_forwarder_whose_clock_is_ahead_does_not_lengthen_a_timeout`, `a_write_whose_deadline_is_by_the_forwarders_clock_waits_for_a_cancellation_too`. Both fail without the fix. On real processes, neither of the two writes that were held then ran.

## Cost

A forwarded write that names no deadline takes one more round trip between the nodes, for each time that it is forwarded. That was not measured.
There is a new header between nodes, but no new protocol version: an older leader ignores it and acts as before, and a newer one does without it.

## Review

A tester reran the case on real processes, with plain and relayed calls, and with the previous release (401f03b1) on either side. Four writes were held in each run.

| Forwarder | Leader | Ran late |
|---|---|---|
| New | New | 0 |
| New, and paused until after the call had arrived | New | 0 |
| Old | New | 0 |
| New | Old | 4 |

So the fix holds once the leader is upgraded. Five nodes with TLS, two of them old, then took 38,233 writes of every kind of deadline under 39 kills, pauses, cuts, moves and failing reloads. None was lost, ran twice, ran late or ran after a refusal.

The median of 600 such writes to one of four nodes, most of which it had to forward, went from 2.1 to 2.7 ms. That is one run of each, on a crowded machine.
