# 1010. Two copies with different damage could agree on the size of a reply

**Status:** fixed. The test is `from_the_third_version_on_the_state_hash_covers_a_reply_that_is_dropped_for_its_size`.

**Found by:** the simulator, in seed 803005328 at 2ea74c48. By its code, 0.3.1 has the same fault.

## How it showed

Two copies each read a wrong balance of 18 digits, and the two values differed. An add to it was beyond its allowance, so it was rolled back, to be proposed again with a larger one.
Both copies had the same state hash after that entry, and it was not the right one. Their records were right, and no client was answered.

## Cause

For such a write the state hash covered only the size of the reply, which the two wrong values shared. It is of the same family as [bug 392](392-two-damaged-copies-agree-on-a-vote.md), where a vote hid what it had read.

The first guess was a new fault in the recovery of replicas, since the seed passed on the commits before that changed, and the message was that of an earlier slip there. A print of each copy's replies showed otherwise.

## Fix

In an entry of cluster version 11, the state hash covers the dropped reply itself. A transaction's legs were covered already. It costs one hash for each write that is proposed twice.

A value that the write would only have replaced still counts by its length alone. Two copies that have the same wrong length there can agree to propose the write again. That stores no record and gives no answer.
