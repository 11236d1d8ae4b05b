# 240. A node listed another cluster's accounts

**Status:** fixed.

**Found by:** a tester of the clients, on real processes.

## How it showed

A node's own host name led for a while to a node of another cluster. A caller that reached it by its IP address, and named the right cluster, was given the other cluster's accounts.
It still was 40 s after the name had been mended.

## Cause

A node lists accounts as a client of its own address. That client joined whichever cluster answered, and was kept. [Bug 26](26-another-cluster.md) had missed this caller.

## Fix

The node compares the client's cluster with its own, and drops a client of another (`backup/server.rs`). The next listing connects anew. The scrubber, forwarding and surveys already name their cluster.

## Test

`a_node_never_lists_the_accounts_of_another_cluster_at_its_own_address`. It gives the node's listing code an address, and does not change a host name. It fails without the comparison.

## Cost

While its name is wrong, a node that has not listed before answers `UNAVAILABLE`, and the project's clients ask another.

## Review

Another tester reran the first case on real processes, with a changed host name. The node refused to list while the name was wrong, and listed its own account afterwards.
In [the mixed cluster of bug 244's review](244-forwarder-with-a-wrong-clock.md#review), 55 listings through `Accounts.List` were checked under faults and reloads. None lacked an account, or had one that was deleted.
