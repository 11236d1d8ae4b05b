# 472. Two different probations kept a new boot from dating writes

**Status:** fixed. The test is `a_node_that_starts_gets_a_present_though_its_neighbours_keep_to_two_different_ones`, with seed 503000419.

**Found by:** the simulator.

## How it showed

A leader answered `BUSY` for 30 s after all clocks were right. No release had this.

## Cause

Two neighbours told it of probations with different times. Since [the fix of 416](416-late-word-of-a-probation.md) words must agree for half a second, and each replaced the other's.

## Fix

It keeps each neighbour's word apart, and takes one up only once in a boot.

## Cost

Nothing.
