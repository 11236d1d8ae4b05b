# 325. With one node or zone down during a move, there was no cut

**Status:** fixed. The test is `there_is_a_cut_though_a_node_dies_while_its_new_disk_is_filled`, with its neighbour and `staged/payments/cuts.rs`.

**Found by:** independent tests of backups, of the operator's tools and of transactions.

## How it showed

Every group served, but `Now`, `backup`, `export` and `trial-balance` failed for as long as the node was away.

## Cause

`Now` allowed one silent replica among all that the map lists. Amid a move those are four, and one node or zone often has two of them.

## Fix

Two silent replicas matter only if they can have been voters together. Those on one node cannot, nor can a leaver and the replica that the last change added.
If the map leaves it open, a second round asks the replicas for their voters, and a majority that names one set is enough. The simulator tries every subset of a moving group's replicas.
A round also stops waiting for silent nodes after 300 ms, if the others are enough.

## Cost

A second round of calls, only where the first is not enough. It covers 16,384 groups, and needs nodes of 0.3.1.
