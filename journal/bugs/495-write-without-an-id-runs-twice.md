# 495. Behind a proxy that repeats calls, a write without an id runs twice

**Status:** open, since no fix is possible. The expected failure is [repeating_proxy.py](../../known-issues/plain/repeating_proxy.py).

**Found by:** a test of plain gRPC callers behind HAProxy 2.6. The four clients always give ids.

## How it showed

About 1% of such writes ran twice, though their caller never retried.

## Cause

The proxy repeats the call, or tells gRPC that it was not read.

## Why no fix is possible

Take two runs. In one, a caller adds 1 once, and the proxy repeats the call. In the other, the caller adds 1 twice. The nodes can get the same bytes at the same times in both, and must add 1 in the first and 2 in the second.

That leaves refusing such writes wherever a proxy may be. A node knows that none is only by [the mark](../152-repeating-proxies.md), which no plain caller of 0.3.0 gives. So it would refuse them all, though the API allows them.

Sending the headers first, and waiting for a ping's answer before the write runs, would stop the proxies that pass headers on at once. It was not built: it adds a round trip to each such write, and does nothing about the others.
