# When a PING's answer proves that nothing was cancelled

**Status:** in use.

## The problem

A write with only a gRPC timeout starts after [a roll call](bugs/29-late-write.md). That took a PING's answer to come behind every cancellation that the caller had made.
But RFC 9113, section 6.7, gives the answer priority, and h2 writes it before the frames that its streams have queued.

That was first only read. Then a real h2 client was put behind a socket of 4 KiB, with twenty large calls queued. It cancelled a write, and only afterwards heard the PING. The write ran.

## The options

The first and the last were run. The others were reasoned about.

| Option | Round trips when idle | Outcome |
|---|---|---|
| One PING, as before | 1 | The cancelled write ran. |
| Always two PINGs | 2 | The second answer has priority too. It overtakes any queue that is longer than the socket's buffer. |
| Ask until a round trip is silent | 1 or 2 | Sound, but a busy caller is never silent, so its writes would all expire. |
| Wait for a connection's window of further bytes | 1 | Sound for any queue, but 8 MiB is a hundred round trips for a caller of small writes. |
| Refuse writes without an absolute deadline | none | It breaks every plain gRPC caller. |
| **Silence, or a stream's second turn** | 1 | The cancelled write does not run, and one that is not cancelled does. |

## The choice

An answer is *settled* once the caller's queue, as it was then, has been read (`gateway/connection/answers.rs`). Three things show that:

- The answer came promptly and alone, so the caller was idle.
- The next PING was answered with no stream's frame in between, so the queue was empty.
- Some stream has sent two frames since. Streams take turns, so a cancellation that was waiting has had its own.

A busy caller meets the third within a call or two, and a burst that has ended meets the second.

## What it rests on

A library must not keep a cancellation behind two frames of another stream. h2 0.4.21 serves its streams in turn, as its source shows. No other library's source was read.
A proxy that answers the PING itself still hides a cancellation, and only `deadline_unix_micros` is exact.

## What failed

At first the connection itself sent the further PINGs. It then asked on behalf of calls that had just been cancelled, and two older tests, whose client passes over a PING that it does not expect, hung. Now each waiting call asks for the next one.

## Tests

The two in `gateway/tests/port/congested.rs`, of which the first fails without the change, and those in `answers.rs`.
