# Refusing writes that have no id

**Status:** in use, in `gateway/requests/ingress.rs`.

## The problem

Behind HAProxy 2.6, about 1% of the writes that had no request id ran twice, though their caller never retried ([bug 495](bugs/495-write-without-an-id-runs-twice.md)).
In one run a caller adds 1 once, and a proxy repeats the call. In another the caller adds 1 twice. The nodes can get the same bytes at the same times in both, so no rule can run both rightly.
The standard cure is an idempotency key on every write. The API had one, and let callers leave it out.

## Options

Only the last was built. The others were judged by argument.

| Option | Verdict |
|---|---|
| Refuse only `Add` | A repeated `Put` or `Delete` can undo another caller's write, and a repeated guarded write is reported as aborted though it ran. |
| Make an id from the request's bytes | It would silently drop the second of two equal deposits. |
| Refuse if the headers show a proxy | A proxy need add none. |
| Send the headers first, and wait for a ping's answer before the write runs | It stops only the proxies that pass headers on at once, and adds a round trip. |
| A setting in the map, which upgraded clusters have off | No program breaks, but every cluster that has users keeps the wrong balances. |
| **Refuse it, unless the connection has [the mark of a direct caller](152-repeating-proxies.md)** | It removes the cause. A write with an id pays one more comparison. |

## The choice

The refusal is `INVALID`, and its message names the three cures: an id, the mark, or `--allow-writes-without-id`. The four clients and the command always send ids, so only plain gRPC callers notice.

The node that the caller reaches decides. Nodes mark their own connections, so a write that one has taken can be forwarded to any other.
While the flag is being changed, nodes may differ, and a proxy's other copy may have been taken. So this refusal has `indirect` set, unlike most that are `INVALID`.

**A wrong guess.** Version 0.3.1 listed this as impossible to fix. That held only as long as every such write had to be accepted.
