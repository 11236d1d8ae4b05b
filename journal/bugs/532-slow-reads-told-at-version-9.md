# 532. Heartbeats told of slow reads at cluster version 9

**Status:** fixed, and never released. The test is `slow_reads_are_neither_told_nor_judged_before_cluster_version_10`.

**Found by:** reading the fix of [bug 530](530-slow-reads-keep-the-lead.md).

## How it showed

A node of 0.3.0 would have taken a neighbour's slow read for a slow sync.

## Cause

The heartbeat's format was unchanged, but the meaning of a field was not.

## Fix

The coordinator ignores the times of reads until version 10. If it only kept them from its neighbours, disks that are all as slow would all be out.

## Cost

Bug 530 remains until `cluster upgrade`.
