# 553. Two slow disks of three excuse each other

**Status:** open. The expected failure is `two_slow_disks_of_three_are_noticed`.

**Found by:** an independent test of the fix of [bug 530](530-slow-reads-keep-the-lead.md).

## How it showed

With reads of 500 ms on two nodes of three, about 95% of requests failed, and `status` called the cluster healthy. Neither node counts as slow, so `safe-to-stop` counts on both.

## Cause

A node compares its reads with the median of its neighbours' disks, which of two is the slower.

## Fix

None was tried.

## A later attempt

With [a patch](553-and-556.patch), a node counts as slow to read whatever its neighbours do, and the expected failure passes. The slow nodes still lead, and a cluster whose disks are all slow approves no stop. It was not merged, since it has not run on real nodes and had no independent test.
