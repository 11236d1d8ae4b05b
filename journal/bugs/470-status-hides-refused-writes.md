# 470. `status` succeeded while no write could be dated

**Status:** fixed. The tests are `two_halves_that_start_far_apart_are_not_said_to_serve_and_say_why` and `no_node_of_them_calls_its_clock_wrong_for_having_heard_the_other_half_first`.

**Found by:** an independent test of the fixes.

## How it showed

Two halves started with clocks that were minutes apart, and refused all writes. `status` said that every group could serve. A node with a right clock could call it wrong, and refuse requests as `EXPIRED`.

## Cause

The census did not look at the present. And a node kept to the time of the first two clocks that it had heard.

## Fix

A group does not count as serving if its leader has no present, and that node says why. Without a present it keeps to no time that has lost its majority, so it answers `BUSY`, and names the clocks.

## Cost

Such halves [still refuse writes](../149-one-interval.md#what-no-rule-can-do).
