# 140. A write with the default deadline ran 15 s late, behind replies that its client had not read

**Status:** fixed.

**Found by:** a tester of the core, on real processes.

## How it showed

A client left large replies unread on a `Pipeline`, and sent a write with no deadline. When it read on, 15 s later, the write ran. The project's own clients always set a deadline.

## Cause

While the reader waited for the client, HTTP/2 went on taking batches. Their 5 s were then counted from the connection's latest bytes, which were the client's updates of its window.

## Fix

The reader notes when each such wait began, and how many bytes can have waited through it. Their default deadlines run from then (`requests/stalls.rs`).

## Test

`a_default_deadline_runs_while_its_request_waits_behind_unread_replies`.

## Cost

A request without a deadline that arrives late in such a wait is aged by all of it, and so can be refused as `EXPIRED` early. It then has no effect.

## Review

The reproduction passes. Three clients sent 310 such writes while they read their replies in drips, in fits, or steadily. None ran late, none that was refused ran, and the steady reader had none refused.
