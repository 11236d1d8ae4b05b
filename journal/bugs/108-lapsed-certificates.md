# 108. An expired certificate kept its connections, and a retired node's stayed an admin's

**Status:** fixed.

**Found by:** the review of commit 7c70588, as a suspect. A developer then reproduced it.

## How it showed

A review found both by reading. A stream stayed open after its certificate had run out, and the certificate of a retired node could still change the cluster.

## Cause

Dates were checked only in the handshake. The client port went by a certificate's role alone.

## Fix

What closes the connections of a revoked certificate, on both ports, now also does so when it runs out (`tls/identity.rs`). The client port refuses every gRPC call of a node that its map says has retired (`gateway/strangers.rs`).

## Test

`a_connection_ends_when_its_certificate_runs_out`, `a_retired_node_may_neither_write_nor_give_commands`

## Cost

A cluster whose certificates are left to run out now stops at that moment, and not link by link. A link that was made before a renewal is made anew when the old certificate runs out.
A retired node keeps the pages, and any stream that it had opened, until its certificate is revoked. A gRPC channel does not close when its server's certificate runs out.

## Review

Four nodes had certificates that ran out in the same second, and were given new ones beforehand by SIGHUP. At that second every link was made anew. No write failed, forwarded or not, and the slowest
round of writes to all groups took 150 ms, as it had before. A listing then worked, and so did retiring a node, which exited as it should.
