# 559. The oracle took an aborted attempt for a committed one, and reported a lost leg

**Status:** the oracle's mistake, and fixed. The test is `the_seed_in_which_an_aborted_attempt_ends_by_an_earlier_ones_commit_holds`.

**Found by:** the simulator, in seed 9405001085 on 8e59f5f6.

## How it showed

The oracle of legs failed: group 3 held a leg of a payment, and made it 0 times. These seeds combine payments with a disaster.

## Cause

The oracle was wrong. One request had two attempts, each with legs in groups 6 (the home), 2 and 3.

1. Attempt A got the votes of groups 6 and 2.
2. The client resent. Attempt B got the votes of groups 2 and 3, the home refused it, and group 3 rightly aborted it.
3. Group 3 voted for A, which then committed. The copy of group 3 that survived does not have that vote.
4. After `recover`, group 2 held both intents. A trace finds the commit of a request, so each was resolved as committed, and the ledger made the leg once.
5. The oracle took B for committed, and demanded B's leg of group 3. It excused that only if the real commit was a *later* attempt's.

So the payment lacks a leg that only destroyed disks held, as `cluster recover` warns and `audit` shows.

## Fix

The oracle takes the attempt whose commit was logged first for the one that committed. [The list of changed tests](../checks/changed-tests.md#the-oracle-of-legs-and-attempts-that-end-by-anothers-commit) has the second reading.
