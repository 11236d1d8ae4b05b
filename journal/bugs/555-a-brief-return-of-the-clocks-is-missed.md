# 555. A brief return of the clocks is missed

**Status:** no bug. The test is `readings_are_not_in_a_row_if_a_node_was_away_between_them`. The last section says what version 0.4 does, and the others describe 0.3.1.

**Found by:** the developer who fixed [bug 544](544-a-pause-passes-a-short-jump.md).

## How it showed

All clocks jump a day ahead for 40 s, return for 3 s, and jump to the same time again. A monitor that was paused over the return, and lost the heartbeats of that time, follows the jump a minute after the first began. It has not been staged on real nodes.

## Cause

A probation begins anew only if the step has not been seen for 5 s. To that node the two jumps look just like one.

## Fix

None was built. A shorter limit narrows the gap without closing it, and a node that often stalls or has slow links would then never follow a correction.

## In version 0.4

[No system](../../docs/internals/time.md#what-no-system-can-do) can see a return that it did not observe. Under the [three rules of time](../165-three-rules-of-time.md) that is the stated assumption of the promise about dates, and the gap is 3 s.
