# 480. A burst of deletes ran full followers out of disk

**Status:** fixed. The tests are `the_groups_of_one_leader_share_what_it_may_ask_of_full_disks`, `a_follower_takes_nothing_that_would_not_fit_beside_its_other_logs`
and `the_ends_of_transactions_fit_in_what_a_compaction_leaves`.

**Found by:** an independent test of the fix of [bug 411](411-transaction-of-deletes-on-a-full-disk.md), before it was released.

## How it showed

Two nodes of three had 50 MiB free, and the leader had room. Then 24 transactions each deleted 5 MB, in different groups. Both followers reached 0 bytes and exited with 74, and one or both did so again at restart.
Plain deletes did the same.

## Cause

- A leader with room asked 8 MiB of full disks for each group, however many groups shared them.
- A follower's room beneath the headroom was refilled at each measurement, without regard to what its logs already held.
- Commits could fill the write buffer with nearly all that was free, of which a compaction may use half.
- A commit that reached a follower before it had stored the intent was counted as nothing. This was found by reading, and has no test of its own.

## Fix

All of a leader's groups share the 8 MiB. A follower counts what its logs hold, and takes only so much at a time that it fits beside a compaction. [The design](../150-room-to-finish.md) has the rules.

## Cost

While no majority has room, large deletes go in turn, and the others get `BUSY`. A large intent that stays undecided keeps its leader's other large deletes out. A commit of over 5/16 of the reserve needs twice its size free.

A leader hears of a follower's room only with the next heartbeat. So it can still propose up to 8 MiB that must wait for a merge or for another group's expiry, and those groups wait too.
