# 242. Once anything was revoked, the Python client could not start through a load balancer

**Status:** fixed.

**Found by:** a tester of the clients, on real processes.

## How it showed

With a TCP load balancer as the only seed, 10 of 10 clients started. After another application's certificate was revoked, none did with round robin, and about one with random choice.

## Cause

Since [bug 67](67-revoked-node-believed.md), a client with a list fetches a certificate on one connection, and has its channel trust that alone. The balancer gave the channel another node.

## Fix

When a call for the map fails on an unknown certificate, the client fetches more from that address, judges each as before, and tries again, trusting all that were in order (`node.py`).
Each round fetches one more than the last, so that it cannot keep step with a round robin. It stops after 20 rounds, or when its timeout has passed. Requests go to the nodes' own addresses, as before.

## Test

`a_python_client_with_a_list_starts_through_it_and_believes_no_revoked_node`, which fails without the fix. The tester's case now starts 10 of 10 with either balancer. Both have three nodes.
With 60 stand-ins for nodes, each with its own certificate, 12 of 12 calls for the map succeeded, in 1.1 s at most.

## Cost

Starting through a balancer takes more handshakes, about 230 at most for each of two calls. It still fails if the very first connection reaches a node that is revoked.
The retry depends on gRPC's error naming `CERTIFICATE_VERIFY_FAILED`. A version that does not would fail as before.

## Review

A tester put five real nodes, one of them of the previous release, behind a balancer. With round robin over two to five, with weights and with random choice, 50 of 50 clients started, each within 0.7 s.
When later connections all went to a revoked node, or to another authority's cluster, the client refused within about 3 s.

A balancer that still sends connections to a dead or paused node fails more starts with a list than without, since there are more connections to go astray. With one of five dead, 10 of 40 clients started, against 21 of 40.
With one paused it was 3 of 10, against 6 of 10. The others got `NotRun`.
