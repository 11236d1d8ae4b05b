# 124. Over slow links, two wrong clocks outvoted three right ones

**Status:** fixed.

**Found by:** the second reader of the fix that it follows.

## How it showed

In a test of the monitors, with [the fix of bug 115](115-wrong-clock-is-believed-at-a-start.md). Five nodes had links with a round trip of 0.6 s, and two had their clocks 30 s behind.
The other three set themselves back by as much, and so would have run writes that late.

## Cause

A clock that is known only roughly counted if it disagreed, and was left out if it might agree. So a right node saw only itself and the wrong ones.

## Fix

To overrule a node's own clock takes most of all the clocks that it has measured, however roughly.

## Test

`two_clocks_that_are_wrong_alike_do_not_outvote_three_over_slow_links` fails without the fix.

## Cost

None on fast links. A right node that has only ever had slow ones reports a dispute for as long as any clock is wrong, and goes by its own.

## Review

A second reader read the change and ran the tests of the monitors, which pass. It only raises the number of clocks that it takes to overrule a node's own. No attack was staged, and the test was not run without the fix.

A later tester ran five real nodes with a round trip of 0.6 s between them, and two clocks 30 s behind. Those jumped, or were wrong from a start before, with or after the others, also with restarts of the right ones.
No write ran late, though writes did with three wrong clocks. Where the wrong two started first, the next node still went by their time half a minute later, when they no longer did. It was reported and led nothing, and [the guarantees](../../docs/guarantees.md#5-overload-is-refused-and-late-requests-are-dropped) allow for it.
