# 469. Three different clocks at a start blocked groups

**Status:** fixed. The test is `three_nodes_that_start_with_three_times_go_by_the_middle_one`.

**Found by:** an independent test of the fixes.

## How it showed

Three nodes started, one ten minutes behind and one as far ahead. Writes got `BUSY`.

## Cause

No two clocks agreed, so none had a present, and each judged deadlines by its own.

## Fix

[The interval](../149-one-interval.md) is then the middle clock. That gives the present and judges deadlines, and the other two nodes hand their groups over.

## Cost

If two of three are wrong in the same direction, the nearer of them is believed.
