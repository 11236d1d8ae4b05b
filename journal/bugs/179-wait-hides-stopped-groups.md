# 179. `cluster wait` hid groups that had stopped

**Status:** fixed.

**Found by:** a tester of the repairs, in the review of [bug 151](151-second-interim-disk.md).

## How it showed

With 1,533 groups unable to serve, it said only "1533 groups are moving", for as long as it ran.

## Cause

It looked at the groups' health only once nothing was moving, and a group that has stopped cannot end its move.

## Fix

When the count has not changed for 3 s, it adds what `status` would say (`cli/cluster/follow.rs`). So do `cluster add` and `cluster retire`.

## Test

`cluster_wait_says_why_moves_do_not_end` uses real nodes, and fails without the fix.

## Cost

During a standstill, each node looks over its replicas every 3 s.

## Review

Read, and its test passes. In twenty rounds of [repairs that were called off](176-repair-outlasts-the-absence.md#review), the command ended each time. The surveys' cost was not measured on a large cluster.
