# 147. A vote that nobody had asked for could elect a leader whose term was not on its disk

**Status:** fixed.

**Found by** `no_messages_cause_a_panic`, which draws new cases in each run, and so failed now and then.

## How it showed

Two forged messages made one member campaign while its disk was stalled, and another grant it a vote. It led, applied an entry of its term, and panicked after a restart. No correct peer sends such messages.

## Cause

A granted vote was ignored while the candidate's entries were not durable, but not while only its term and its own vote were not.

## Fix

It is ignored then too (`replica/replica.rs`). No true vote is lost, since requests leave only after that sync, and no answer can overtake the news of it (`wiring/log.rs`).

## Test

The case is kept in `replica/tests/proptest-regressions/wire.txt`, and fails without the fix.

## Cost

None.
