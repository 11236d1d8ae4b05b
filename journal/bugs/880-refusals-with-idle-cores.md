# 880. A node whose writes took 8 to 50 ms refused a load that it had the cores for

**Status:** fixed. The test is `so_does_a_busy_node_that_is_only_a_little_slow`, which fails without the fix.

**Found by:** [twelve virtual machines](../investigations/separate-machines-0.4.md), which served 65% of 400,000 writes a second. A node whose machine was a third idle refused 14%.

## Cause

While most quiet requests take over 8 ms, the gateway's concurrency limit falls to 448. By Little's law that carries 22,000 writes a second at 20 ms.
[Larger limits were tried](../292-probing-the-window.md) only beyond 50 ms, since that is where 448 stops carrying one node's share of a cluster of sixty. A node of twelve has five times that load.

## Fix

Larger limits are tried at any delay. [Entry 340](../340-probing-at-short-delays.md) has the rule and its cost.
