# 73. 1 MB/s of TLS hellos from a stranger stalled quiet writes

**Status:** fixed.

## How it showed

3,000 hellos a second raised the median quiet write from 2 ms to 821 ms on the client port, and to 240 ms on the peer port.

## Cause

Each hello costs a key exchange and a signature, which were computed by the poller or by the threads that serve clients. The TLS library also logged every alert that a stranger sent.

## Fix

The handshakes of both ports, and of the links that a node dials, are computed by one thread of low priority (`tls/handshakes.rs`). One that waits for its turn can still be [evicted](72-strangers-lock-out.md). The library's warnings are no longer logged.

## Test

`handshakes_are_not_computed_by_the_thread_that_serves_the_links`

## Cost

A node completes only as many handshakes as one core can, where it had up to four, and fewer on a busy machine. New connections wait during a flood. The poller still accepts the peer port's sockets.
