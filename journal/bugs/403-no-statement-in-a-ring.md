# 403. In a ring of five, some node gets no statement

**Status:** open. The expected failure is `everything_works_while_each_node_reaches_only_two_others`.

**Found by:** the test that crosses every operation with every lasting fault.

## How it showed

Each node reached only two others. A statement by `Ledger.Execute` at one of them had no answer within 55 s.

## Cause

It is not known.

## Fix

That of bug 401 was expected to cover it, and did not.
