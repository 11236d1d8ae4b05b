# 365. A node whose disk was replaced joined another cluster

**Status:** fixed. The test is `an_empty_disk_does_not_join_another_cluster_that_has_an_address_in_its_file`.

**Found by:** an independent test of the operator's tools, on b7620627.

## How it showed

Node 1 of one cluster changed its address, and a second cluster was founded with a node at the old one. Node 4 of the first then got a new disk, joined the second, and acknowledged payments into that ledger. Neither had TLS.

## Cause

An empty disk took the first map that it was offered.

## Fix

It takes a map at once only if that has most of its file's nodes at the file's addresses. A file may be stale or name proxies, so a demand for that alone would strand sound nodes.
Such a node waits 2 s, and joins only if it has heard of no other cluster, and the map knows it at its own address or most of the file's or the map's nodes are found where the file has them.
The first fix counted only the nodes that both list. An independent test broke it with a cluster that shares just one id with the file.

A file in which most addresses lead to another cluster cannot be told from that of a node which is being added there.

## Cost

A node with an empty disk and a stale file joins 2 s later. If it also has a new address, and most of its file leads nowhere, it waits for a corrected file.
