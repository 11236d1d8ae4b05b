# 366. The tools approved a stop that left a majority with a very slow disk

**Status:** fixed. The test is `a_node_may_not_stop_if_idle_groups_would_then_depend_on_a_very_slow_disk`.

**Found by:** an independent test of the operator's tools.

## How it showed

Node 3 had syncs of 2 s, and was shown as `slow`. `cluster wait` and `safe-to-stop 1` succeeded, and after the stop no payment did.

## Cause

A leader finds a follower slow only while that lacks an entry, and in an idle group it lacks none.

## Fix

A node that is slow beside its peers, and whose syncs take over half a second, says so in its census. None of its copies then counts as caught up. [The design](../141-verdicts.md) has the options.

## Cost

The cluster is degraded for as long as such a disk runs. That node itself may still stop.
