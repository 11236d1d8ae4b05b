# 555. A brief return of the clocks is missed

**Status:** open. The expected failure is `two_short_jumps_are_not_one_to_a_node_that_missed_a_few_seconds_between_them`.

**Found by:** the developer who fixed [bug 544](544-a-pause-passes-a-short-jump.md).

## How it showed

All clocks jump a day ahead for 40 s, return for 3 s, and jump to the same time again. A monitor that was paused over the return, and lost the heartbeats of that time, follows the jump a minute after the first began. It has not been staged on real nodes.

## Cause

A probation begins anew only if the step has not been seen for 5 s. To that node the two jumps look just like one.

## Fix

None was built. A shorter limit narrows the gap without closing it, and a node that often stalls or has slow links would then never follow a correction.
