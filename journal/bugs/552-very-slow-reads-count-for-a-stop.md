# 552. `safe-to-stop` counted on a node whose reads took just over 3 s

**Status:** fixed. The test is `a_disk_stays_slow_to_read_however_long_each_read_takes`.

**Found by:** an independent test of the fix of [bug 530](530-slow-reads-keep-the-lead.md).

## How it showed

Each read on one node of three took 3.2 s or 4 s. A stop of another node was approved, and then 12 of 9,677 requests succeeded in a minute. With reads of 2 s it was refused.

## Cause

A node forgot its samples whenever a read passed 3 s, so they never lagged for long enough to count. The strain that stood in for them lasted only until that read ended,
and the node seemed sound for the first 3 s of the next.

## Fix

A read of over 3 s marks its node as slow to read until 20 s after it ends, whatever the neighbours' disks do. Heartbeats and leadership are as before.

Keeping the samples was tried first. A node with a hung read then tells of a slow disk for ever, and the metadata group waits for it to catch up before it fences a dead node (`is_held_up`).

## Cost

After one such read, a node counts for no stop for 20 s. The rule still [waits for cluster version 10](532-slow-reads-told-at-version-9.md).
