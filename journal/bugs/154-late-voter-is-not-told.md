# 154. A voter that answered late was not told of a commit, and a move's comparison waited for it

**Status:** fixed.

**Found by:** the author of bug 98's fix, by reading.

## How it showed

It was staged with three replicas. While a learner waited for its snapshot, a voter's copy stayed one entry behind for as long as the group was idle. No answer was wrong.
By reading, the comparison before a move then waits five seconds for that copy, and falls back on the one that leaves. Waves of moves on real processes showed no difference with the fix, so it is seldom met.

## Cause

A notice tells a follower no more than it has acknowledged. The review that precedes a comparison sent one at once, and counted the news as told. When the slower voter's answer came, there was no news left.

## Fix

News counts as told only if no answer was expected (`Followers::announce`).

## Test

`a_voter_that_answers_after_a_review_is_still_told_what_is_committed` fails without the fix.

## Cost

A review of a busy group is followed by one more notice to each follower.

## Review

A tester read the change, and found no fault: it only repeats a notice. It was not attacked by itself. It was in the build that [bug 98's review](98-laggard-gets-a-damaged-copy.md#review) ran, with moves under load, and no move stalled.
