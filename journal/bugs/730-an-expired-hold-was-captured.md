# 730. The guide's recipe let an expired hold be captured

**Status:** fixed in 0.4.0.

**Found by:** a trial as a payments company's ledger.

## How it showed

A merchant captured a hold four seconds after its expiry, since no sweep had run yet. A second capture of the same amount answered that it was captured, and paid nothing.

## Cause

The servers knew nothing of holds, and no condition of a transaction could depend on the time. So the recipe's expiry was a write that the application had to make.

## Fix

[The servers keep holds](../230-rules-and-holds.md), and judge each capture by its group's time. The recipe is gone.

## Test

`a_hold_expires_at_its_very_time_with_no_write`, and the planted bug `capture-ignores-expiry`.

## Cost

The journal entry has the counts.
