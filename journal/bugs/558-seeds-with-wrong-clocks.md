# 558. While the clocks of a zone or of half the nodes are wrong, ledger time can run ahead, or a write be dated early

**Status:** fixed. The test is `a_cold_start_guesses_nothing`. The last section says what version 0.4 does, and the others describe 0.3.1.

**Found by:** the simulator, on 8e59f5f6.

## How it showed

In seeds 175000254, 175000458, 175000763, 175001130, 175001607, 176001381 and 176001444, ledger time was further ahead than most clocks had been. Seed 176000856 dated a write 32 s early.

## Cause

Not known, nor whether the product or the oracle is wrong. The first two fail just as two nodes see only each other.

## What was tried

Those two were replayed. No fix was tried, and nothing was run on real nodes.

## In version 0.4

In all eight seeds two nodes had just started, heard only each other, and after 5 s guessed between their clocks. Under the [three rules of time](../165-three-rules-of-time.md), nothing is guessed. The seeds are in `the_seeds_in_which_two_nodes_that_start_see_only_each_other_hold`.
