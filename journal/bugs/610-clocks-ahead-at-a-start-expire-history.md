# 610. A cluster that started with its clocks ahead expired fresh history

**Status:** fixed. The test is `nothing_expires_early_though_all_nodes_start_with_clocks_that_are_days_ahead`.

**Found by:** a review of the handling of clocks.

## How it showed

In the simulator, all nodes started with clocks that were three days ahead. A change that was seconds old expired, though `history keep` was a day.

## Cause

A change's age was the clocks' time less its date. A step was guarded against only while nodes ran, and after a start it looks just like downtime.

## Fix

History [ages by running time](../165-three-rules-of-time.md), which the map counts in marks.

## Cost

Downtime does not count towards `history keep`. The map has one more edit every ten minutes, or every sixteenth of a shorter setting.
