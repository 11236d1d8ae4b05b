# 553. Two slow disks of three excused each other

**Status:** fixed. The tests are `two_slow_disks_of_three_are_noticed` and `so_are_three_and_no_sound_one`.

**Found by:** an independent test of the fix of [bug 530](530-slow-reads-keep-the-lead.md).

## How it showed

With reads of 500 ms on two nodes of three, about 95% of requests failed, and `status` called the cluster healthy. Neither node counts as slow, so `safe-to-stop` counts on both.

## Cause

A node compares its reads with the median of its neighbours' disks, which of two is the slower.

## Fix

A node counts as slow to read if, for seconds on end, its oldest read has mostly waited 90 ms or more, whatever its neighbours do. `status` then names it and says degraded, and `safe-to-stop` does not count on it.
Who leads is still decided by comparison, since it gains nothing to hand groups to a disk that is as slow.

## Cost

A cluster whose disks all read so slowly approves no stop. The fix was tested on the monitor alone, and not with slow disks under real nodes.
