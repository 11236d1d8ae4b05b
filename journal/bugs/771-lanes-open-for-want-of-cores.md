# 771. A lane that waited for a core opened more lanes

**Status:** fixed.

**Found by:** the storm on 16 cores.

## How it showed

The stressed node had all four lanes open. The five nodes' lanes ran on 6.4 cores and waited for 4.5. Quiet p99 was 9 ms, and each hot group got 7,000 writes a second.

## Cause

Lanes open when rounds are long, and a round's length included its wait for a core. Each new lane added rounds and packets, and so made cores scarcer.

## Fix

[That wait is left out](../265-three-beats.md), and it lengthens the beat instead. Two lanes then opened, and waited for 2.0 cores. [The storm on 16 cores](../investigations/storm-0.4.md) still misses its targets.

## Test

`rounds_that_are_long_only_for_want_of_a_core_open_no_lane` and `a_lane_that_waits_for_cores_goes_round_less_often_unless_its_rounds_are_short`.
