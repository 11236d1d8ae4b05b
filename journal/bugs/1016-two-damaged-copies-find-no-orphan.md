# 1016. A decision was never forgotten, after two damaged copies had found no orphan

**Status:** open. The record of a finished transaction stayed. It held no lock, and its money had moved.

**Found by:** seed 263009668 at 57461cb1, which fails with "group 3 keeps an intent, a lock or a decision".

## Cause

The group's one scan for orphans came back empty, although the decision was older than its limit, and no scan followed.
Before that, a bad write had garbled the leader's tally of transactions, and another had dropped the decision itself from a follower.
So the two probably gave the same empty answer for different reasons. Which copies answered was not traced.

It is of the family of [bug 1013](1013-two-damaged-copies-ignore-the-rules.md): a read's checksum covers its answer, and not what it read. Had the record been an intent, its keys would presumably have stayed locked until a later scan.

## Test

None is pinned. `simulate --replay 263009668` shows it at that commit.
