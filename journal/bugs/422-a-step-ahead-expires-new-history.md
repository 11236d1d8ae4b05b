# 422. History that was made just after the clocks stepped ahead expired at once

**Status:** fixed as far as any system can. The test is `so_are_those_of_the_minute_after_all_clocks_are_set_right_though_all_nodes_restart`. The last section says what version 0.4 does, and the others describe 0.3.1.

**Found by:** independent tests of the promises and of expiry.

## How it showed

All clocks were set two days ahead, to the right time. The writes of the next minute were dated two days back. Their plain changes were gone as that minute ended, though `history keep` was a day.

## Cause

A step ahead is [on probation](107-jump-returns.md) for a minute, and writes keep the earlier time meanwhile. Expiry then took the later one. It spared only changes that were dated while clocks differed.

## Fix

It also spares those of a probation, which age by the clock that dated them (`wiring/expiry/doubt.rs`). From cluster version 10 on a node stores that, so it outlasts restarts.
A step gets no probation if it brings clocks up to ledger time from far behind it, since the earlier time is then known to be wrong.

## Cost

Two syncs for each step, and one stored value at version 10. Older plain changes stay longer too, by as much as the step, and by `history keep` at most.

## What is left

- Any other step still leaves a minute of writes with the earlier date. Within that minute a correction looks just like a jump of right clocks that will come back.
  To follow it at once would let such a jump date all later writes in the future. To refuse writes would stop the cluster for each, which is what bug 107's fix ended. [Entry 149](../149-one-interval.md#what-no-rule-can-do) shows that there is no other way.
- At cluster version 9, those changes still go early if all nodes restart within `history keep`.

## In version 0.4

Under the [three rules of time](../165-three-rules-of-time.md), history ages by running time, whatever its dates. The minute of earlier dates stays, as [it must](../../docs/internals/time.md#what-no-system-can-do).
