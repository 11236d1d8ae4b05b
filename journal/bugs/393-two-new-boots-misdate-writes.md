# 393. Two newly started nodes could date writes by a clock that was far behind

**Status:** fixed. The test is `two_nodes_that_start_far_apart_date_no_write_until_a_clock_is_set`, with `two_of_five_that_start_far_behind_and_hear_each_other_first_hold_no_date_back`.

**Found by:** the developers of the fixes of 281 and 380, by reading.

## How it showed

In the simulator, two nodes of three started after a power cut of an hour, and one clock resumed where it had stopped. Writes were dated an hour early.
Their plain history would have expired so much sooner, had both nodes restarted again.

## Cause

Of two clocks that differed, a node went by the earlier, however far apart they were. Two of five that were behind alike also kept to their time for a minute after they had heard the rest,
since they took the correction for a step ahead.

## Fix

A clock [bears a time out](../144-the-present.md) only if it is at most a minute beyond it, and a leader dates no write by a time that is not borne out. Nor does it keep to one.

## Cost

Two such nodes refuse writes until a clock is set or a third node runs. Nothing tells them which is right, so they cannot both take writes and date them rightly.
If they are less than a minute apart they still go by the earlier, and protect those changes from expiry as before.
