# 536. Transactions that abort on a large value took a node past `--memory`

**Status:** fixed. The test is `a_node_keeps_only_so_many_large_failures_at_once`. The charge on step links has no test of its own for failures.

**Found by:** an independent test of the store and its limits.

## How it showed

Bursts of 3,000 small transactions, each with an `Expect` that failed on 64 KiB, took nodes with `--memory 256MiB` to between 330 and 432 MiB.

## Cause

A failed condition returns the value that it found. Only a home's was charged. Another group's waited uncharged in a step link's outbox and at the coordinator, and then went into a decision, which cannot be refused.

## Fix

On its way it is charged as a read's findings are. A node's coordinators keep at most 4 MiB of failures over 1 KiB. One that does not fit becomes `BUSY`, since its leg has had no effect.
The reproduction now peaks at 198 MiB.

## Cost

Most of such a burst gets `BUSY`, whatever the node's memory: a node records 63 of the largest failures at once. No format changes.
