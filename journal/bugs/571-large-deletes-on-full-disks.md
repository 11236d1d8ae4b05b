# 571. With every disk of a group full, a transaction that deletes megabytes may not commit

**Status:** open. It has no expected failure yet.

**Found by:** the work on [bug 466](466-disk-fills-under-an-intent.md).

## How it showed

The transaction does not commit, or ends as `OUTCOME_UNKNOWN`. The keys of its intent stay `BUSY`.

## Cause

A delete moves its value into history, so its commit needs room before it frees any.

## What was tried

[Entry 150](../150-room-to-finish.md) has the options. A commit that does not fit waits, since it would end the process.
