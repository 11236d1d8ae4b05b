# 97. A condemned leader stalled a group whose entries it could have passed on

**Status:** fixed.

**Found by:** the review of commit 7c70588, as a suspect. A developer then reproduced it.

## How it showed

Seeds with bad copies had been spared lost disks and long absences, since 47 of 3,000 stalled. With those faults back, 34 of 3,000 did. In five, a member with a bad copy had the longest log,
the third was away or had lost its own, and the second lacked only entries that the first one's log held. Seeds 1000000890 and 1000000626 were two of them.

## Cause

A condemned leader can send no snapshot, but acted as if it could. It dropped entries from memory once they had been handed to a copy that passed them over.
And if a follower's acknowledgements had been lost, it ordered a snapshot and waited for ever, where an ordinary append would have been accepted.
A longer search found a third fault, in seed 1000012532: it offered the lead to the same member again and again, though that one had restarted and was silent.

## Fix

A condemned replica keeps every entry that some member may lack (`Retention::hold`). In place of a snapshot, a condemned leader asks whether the follower has the entry before its first, and repeats that. When a leader transfer fails, it tries the next member.

The simulator has all nine kinds of fault again. It excuses a group only while no other voter has an entry that the bad copy was given before its replica heard of the damage.
That takes a second fault or an absence, and [the guarantees](../../docs/guarantees.md) then promise no service. Two such cases could still be served in principle, and are not:
a learner has the entry, or it is in the bad member's log on disk but neither in its memory nor in its spool.

## Test

`a_condemned_member_keeps_the_entries_that_it_could_not_apply`, `a_condemned_leader_finds_out_that_a_follower_has_what_it_never_acknowledged`, `a_condemned_leader_turns_to_another_successor_if_the_first_stays_silent`, `five_hundred_seeds_replace_their_bad_copies`.
Of 20,000 seeds, two stalled before the third fault was mended, and both pass now. Another 20,000 then passed. About 1 in 100 end with entries in a bad copy alone.

## Cost

Until it is repaired, a condemned replica holds its entries in memory beyond its group's share. It takes no new ones.

## Review

It was read, and not attacked with new cases. No fault was found. The probe is an ordinary append that carries no commit index, and `hold` drops only what every member has, so neither bears on safety.
The simulator's new excuse is judged in [the changed tests](../checks/changed-tests.md#where-the-simulator-had-been-narrowed).

A later tester, on three real nodes, cut a follower off for 1 to 40 writes, garbled and condemned the leader's copy, and then cut off the third member in place of that follower.
In 26 rounds of 26 the group answered within a second, with the last write and without the damage. All copies ended equal.
