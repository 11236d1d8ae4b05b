# 72. Silent connections with no certificate locked out all new clients

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

With 4,300 silent connections on its client port, a node served 0 of 20 clients that had a certificate. On the peer port they delayed a node's return by 8 s.

## Cause

A connection took its place when it was accepted, and kept it for as long as a handshake may last.

## Fix

Until it has proved who it is, a connection is a guest in its port's lobby (`tls/lobby.rs`). When the port is full, a newcomer takes the place of the oldest guest of the host that has most.

## Test

`silent_strangers_give_way_to_a_client`, `silent_strangers_give_way_to_a_peer`, `the_oldest_guest_of_the_host_with_most_gives_way`

## Cost

None while a port has room. On a full port an unfinished handshake can now be cut short, and its client must connect again. A stranger on a client's own host is told from it only by age.

## Review

The case that showed it held for a second reader. But strangers who [send hellos](73-handshake-flood.md#review) could still keep new clients out, which has been mended.
