# 115. A node that started with a wrong clock kept it, if it found no majority or its links were slow

**Status:** fixed.

**Found by:** the second reader of the fix that it follows.

## How it showed

With [the fix of bug 54](54-wrong-clock.md), one node of four had its clock 30 s ahead, and another was restarted with its clock 30 s behind. It went by that clock, and ran writes 20 s late.
One node of three kept its wrong clock too while another was down, or if its links had a round trip of 0.6 s.

## Cause

Of two clocks that disagree, a node believes the one that has kept to the time last agreed. A node that has just started knows no such time.
And a clock that was not known to within 0.4 s was left out, however far off it certainly was.

## Fix

A heartbeat says whether its sender's clock keeps to an agreed time. A node that knows none, and finds no majority, goes by such a clock.
A clock that is known only roughly counts if even its nearest bound disagrees. A right clock is always within the bounds, so no delay can raise an alarm.

## Test

These fail without the fix: `a_node_that_starts_with_a_wrong_clock_and_finds_no_majority_runs_nothing_late`, `a_node_that_starts_while_another_is_down_goes_by_the_one_that_has_kept_its_time`,
`a_clock_that_is_far_off_is_overruled_over_slow_links_too`.

## Cost

One byte in each heartbeat, as part of protocol 5. Over slow links the corrected time may be off by a round trip. Two clocks that are wrong alike can still outvote as many right ones, if they hear each other first.

## Review

The second half of the fix counted a roughly known clock only when it disagreed. So over slow links two wrong clocks outvoted any number of right ones, which is [bug 124](124-few-wrong-clocks-outvote.md).
