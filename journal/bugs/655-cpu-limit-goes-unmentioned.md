# 655. Under a CPU limit, heavy work kept all its threads, and nothing named the throttling

**Status:** fixed. The test is `the_lowest_quota_and_its_throttling_are_found_in_either_version_of_control_groups`.

**Found by:** a trial of the product as a payments company would use it.

## How it showed

With a quota of two cores, quiet p99 was 37 ms, against 13 ms on two cores of the node's own. `status` said healthy.

## Cause

Once a period's quota is spent, the kernel stops all threads, whatever their priorities. Only the pollers and the gateway were sized by the quota.

## Fix

The workers, the apply pool and compaction are sized by it too. The log names the limit, two metrics show it and its throttling, and `QuillmarkCpuThrottled` alerts. A node that reaches its limit is still stopped, which no program can prevent.

Threads that keep off the disk's core now also take up cores that their cpuset gains later.

## Cost

Under a limit, hot groups have fewer threads.
