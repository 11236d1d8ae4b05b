# 990. After a restart of all nodes, sweeps collect from every group that has been written to since

**Status:** fixed. The test is `a_sweep_passes_over_the_groups_that_have_been_written_to_only_since_the_power_cut`.

**Found by:** `bench payments-restart-all`. Payments to busy accounts, and reads of those, failed for 20 s or more.

## Cause

A [sweep](../302-sifting-a-sweep.md) passed over a group only if its head showed no change since the prepare's last deposit. One write after the restart was enough to hide that.
Each of the 30 sweeps then committed an entry in that group. Those entries pass no admission control, so they starved the nodes, and the gateways shed payments first, as they are meant to.

## Fix

Each applier remembers the span of ledger time without changes that its first new change has ended. [Entry 400](../400-idle-spans.md) has the options and the counts.
