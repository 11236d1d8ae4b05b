# 147. A vote that nobody had asked for could elect a leader whose term was not on its disk

**Status:** fixed.

**Found by** `no_messages_cause_a_panic`, which draws new cases in each run, and so failed now and then.

## How it showed

Two forged messages made one member campaign while its disk was stalled, and another grant it a vote. It led, applied an entry of its term, and panicked after a restart. No correct peer sends such messages.

## Cause

A granted vote was ignored while the candidate's entries were not durable, but not while only its term and its own vote were not.

## Fix

It is ignored then too (`replica/replica.rs`). No true vote is lost, since requests leave only after that sync, and no answer can overtake the news of it (`wiring/log.rs`).
So is one that comes in the very turn in which the campaign began, before any write has started (`consensus/mod.rs`).

## Test

The case is kept in `replica/tests/proptest-regressions/wire.txt`, and fails without the fix. Also `a_vote_that_nobody_has_asked_for_elects_nobody` and `a_true_vote_counts_though_a_reply_and_a_new_map_wait_for_the_disk`.

## Cost

None.

## Review

A tester found two gaps by reading, and showed each in a test that failed. Both are closed. Neither was seen on real nodes, which elected leaders as usual through the kills and pauses of [bug 107's runs](107-jump-returns.md#review).

- The forged vote still won if it came in the same turn as the order to campaign. The random test gives each message a turn of its own, and so could not draw that.
- A true vote was ignored if a new map waited behind a reply for the candidate's disk, which cost an election. That wait no longer counts as a write.

The random test then ran for five minutes in all, on new cases, without a failure.

Another tester read both mendings, and found no fault. In [bug 156's runs](156-short-deadlines-after-a-jump.md#review) about 1,000 terms were seen led, none by two nodes, and every group ended with one leader.
