# 559. Amid the loss of several disks and `cluster recover`, a payment can lose a leg that its group held

**Status:** open. Its expected failure is `the_open_seed_in_which_a_disaster_costs_a_leg_holds`.

**Found by:** the simulator, in seed 9405001085 on 8e59f5f6.

## How it showed

The oracle of legs failed: group 3 held a leg of a payment, and made it 0 times. These seeds combine payments with a disaster.

## Cause

Not known, nor whether the product or the oracle is wrong. It may be a loss, like bugs 444 and 488.

## What was tried

It was not traced, and no fix was tried.
