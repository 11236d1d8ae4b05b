# 980. Near its memory limit, a node paid page faults and interrupts for every large buffer

**Status:** fixed. Nothing was lost, and no answer was wrong.

**Found by:** counting each thread's page faults in [a wave on full groups](../380-the-wave-on-full-groups.md#memory). A move took about 2,000, and the threads that send and receive snapshots spent over half of their time in the kernel.

## Cause

Within 256 MiB of `--memory`, the allocator was told to return every freed page at once, for at least a minute. That is two thirds of the limit on a node of 768 MiB, which a wave reaches.
Each large buffer was then faulted in anew, and each return of one interrupted every core that ran the node, to clear its cache of page tables.

## Fix

Near the limit, freed pages are kept for 2 s. They go back at once only in the last quarter of the margin, and for 3 s after that. Nodes under 2 GiB use no huge pages.
The test is `freed_pages_are_reused_near_the_limit_and_go_back_at_once_only_at_a_critical_size`.

## Cost

A node may hold freed pages nearer to its limit. Nodes of 256 MiB are unchanged.
