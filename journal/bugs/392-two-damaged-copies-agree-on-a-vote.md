# 392. Two copies with different damage could agree on a vote

**Status:** fixed. The test is `two_copies_with_different_damage_do_not_agree_on_a_vote`.

**Found by:** the simulator, in seed 401000807. [Other seeds](../148-four-seeds.md) show it in the builds before 0.3.0.

## How it showed

A debit of 8 with a floor of -10 was prepared on a balance of -7. One copy read no balance, and another a huge one. Both passed the floor, and had the same receipt.

## Cause

`try_leg` rolls its changes back, so the balance that it read never reached the receipt. Nor did a lock that was read and was not in the way.

## Fix

The receipt of an entry that is marked with cluster version 10 covers the outcome of each leg that is tried, and each record that the rules of transactions look up and find.
`from_the_second_version_on_a_receipt_covers_the_balances_and_the_locks_that_were_only_read` shows both, and the planted bug `receipt-without-grounds` undoes them.

A read's checksum still leaves out the locks that it passed. It is wrong only if the same lock is damaged on two copies, each time so that it hides a writer.

## Cost

It takes effect only with `cluster upgrade`, since it changes receipts. A payment costs one short hash for each leg and each record, which was not timed. Any other entry costs one XOR.
Which records those rules look up is now part of the format.
