# 1013. Two copies whose rules were damaged in different ways both ignored them

**Status:** that case is fixed, and its test is `two_copies_whose_rules_are_malformed_in_different_ways_do_not_agree`. **Its family is still open.**

**Found by:** the simulator, in seed 273008567. It fails alike at 99744f9a and at e3c0a442.

## How it showed

Bad cached blocks gave two copies two different numbers in place of one account's rules. Each took that for an account without rules, and voted for a debit that the rules forbid. Their state hashes agreed.

## Fix

The state hash now covers malformed rules that an operation has read. A sound account never has those, so its entries cost one more XOR.

The first fix took such a copy out of service. It was dropped before it was committed: version 0.3 could store a number under that name, and every copy of such a group would have been taken out.

## What remains

The state hash covers what an entry answers and stores, and only some of what it reads. This is the third bug of that kind, after [392](392-two-damaged-copies-agree-on-a-vote.md) and [1010](1010-two-damaged-copies-agree-on-a-size.md).
By reading, two copies with different wrong values in **one and the same record** can still agree on a wrong outcome, if that record is only tested:

- an account's total of holds, or rules that are wrong but well formed
- a balance that passes its floor, in a plain write that a later operation aborts
- the rules by which a sum sorts an account into its currency

None of these has been seen, but [bug 1016](1016-two-damaged-copies-find-no-orphan.md) is probably of the same family, with two different records. One damaged copy is still outvoted.

The cure is to hash every value that an operation reads. The obstacle is that only some replicas make a dry run, which reads less than the real run does, so the sound copies would disagree.
The hash would have to be kept for each evaluation, and taken from just the one that counts. That was not built.
