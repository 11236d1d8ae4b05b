# 227. After a fork, the asynchronous Python client gave the parent the child's answers

**Status:** fixed.

**Found by** reading the code, as a twin of [bug 56](56-python-hangs.md). A developer then reproduced it on three real nodes.

## How it showed

A process connected an `AsyncClient` and forked, and the child ran the same loop and added 7 to a key. The parent then read another key, which held `P`, and got `7`.
The child's add ran, and ended as `OutcomeUnknown`. The client's README forbids such use, but only `Client` refused it.

## Cause

The child wrote to the parent's socket, with the tag that the parent would use next. So any answer could be taken for that of another request, a write's too.
Request ids were not shared, since they come from the kernel.

## Fix

In a process that was forked after `connect`, `execute` and `connect` raise `Closed`, and `close` does nothing (`aio.py`). A write that was open at the fork ends there as `OutcomeUnknown`, since the parent goes on with it.
Inherited tasks stop before they send a batch or begin a call (`node.py`).

## Test

`a_parent_is_not_given_the_answers_to_its_forked_childs_calls`. Without the fix, its script read `7`.

## Cost

A `getpid` for each call, copy and batch. No format changed.

## Review

A tester forked a client 93 times while 20 of its tasks wrote to three real nodes. Each child ran the loop for a while, and then exited or closed the client.
All 12,151 answers in the parent were right, and no call failed or hung. With the last release's client, the same script counted 140 wrong answers of 2,430.
