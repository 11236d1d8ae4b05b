# 570. A program that takes nearly all free space at once stops the node

**Status:** open. The expected failure is `disk_filled_at_once.py`.

**Found by:** the work on [bug 102](102-compaction-has-no-floor.md). It is K33 among [the older faults](../checks/older-faults.md).

## How it showed

With 10 MiB left under a commit of 6 MB, a node exited with 74, and gave no `BUSY` first.

## Cause

A node takes entries by the free space that it last measured, and a failed write ends the process.

## What was tried

No fix was tried.
