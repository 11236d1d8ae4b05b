# 392. Two copies with different damage can agree on a vote

**Status:** open. The expected failure is `two_copies_with_different_damage_do_not_agree_on_a_vote`.

**Found by:** the simulator, in seed 401000807. By reading, 0.3.0 has it too.

## How it showed

A debit of 8 with a floor of -10 was prepared on a balance of -7. One copy read no balance, and another a huge one. Both passed the floor, and had the same receipt.

## Cause

`try_leg` rolls its changes back, so the balance that it read never reaches the receipt.

## Fix

Hash each trial's outcome into the receipt, for entries that are marked with cluster version 10. A prototype of that made the seed pass. It was found too late to test a change of receipts, and needs a staged test, since it alters the seed's draws.
