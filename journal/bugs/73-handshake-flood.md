# 73. 1 MB/s of TLS hellos from a stranger stalled quiet writes

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

3,000 hellos a second raised the median quiet write from 2 ms to 821 ms on the client port, and to 240 ms on the peer port.

## Cause

Each hello costs a key exchange and a signature, which were computed by the poller or by the threads that serve clients. The TLS library also logged every alert that a stranger sent.

## Fix

The handshakes of both ports, and of the links that a node dials, are computed by one thread of low priority (`tls/handshakes.rs`). One that waits for its turn can still be [evicted](72-strangers-lock-out.md). The library's warnings are no longer logged.

## Test

`handshakes_are_not_computed_by_the_thread_that_serves_the_links`

## Cost

A node completes only as many handshakes as one core can, where it had up to four, and fewer on a busy machine. New connections from the flooder's host wait during a flood. The poller still accepts the peer port's sockets.

## Review

A second reader found that all handshakes waited in one line. Under 3,000 hellos a second from another address, a new client took 2.5 s to be served, and a restarted peer 3.1 s, where they took 0.1 s and 1.1 s without a flood.
In a run with the flood from its own address, the client's connection failed. Each host now has a line of its own, as have the links that a node dials, and they take turns. Under the flood from another address the times are now 0.1 s and 1.0 s.
`a_host_that_floods_keeps_only_itself_waiting` fails without that. A client on the flooder's own host still waits with it, and many hosts together still slow the others.

The low priority did no harm that could be seen. With over 200 runnable threads on 32 cores, 20 nodes under TLS were healthy 9.2 s after they had all been started again, against 9.1 s before the fix. Each figure here is from one run.
