# 130. An old copy stayed behind in an idle group, after one lost message

**Status:** fixed.

**Found by** the simulator.

## How it showed

In seed 9000003950, a node came back on an old copy of its disk while messages were being lost. Five minutes later one of its replicas still lacked five entries, though its leader was in reach.
The group was reported as short of a copy. Its next write would have mended that, and no data was lost, but until then its last writes were on two disks.

## Cause

A leader learns what a member has forgotten from one notice, which it sends when that node becomes willing to lead, and from one answer. Nothing repeated either, since the leader thought that the member lacked nothing.
The member did not campaign, because a read had made it believe in its leader. A disk that had lost a whole replica likewise said so only in a review.

## Fix

A follower whose log is below its floor reminds the other members every 20 to 30 s, and so does a node that has lost the replica (`next_reminder`).

## Test

`an_old_copy_catches_up_in_an_idle_group_though_its_first_exchange_with_the_leader_is_lost` stages both cases, and fails without the fix.

## Cost

After a restart, each replica that is still waiting its turn to catch up has a timer, and sends two small messages every 20 to 30 s. No format changed.

## Review

**The fix had a gap, which is mended.** A node that had lost a whole replica counted its 20 to 30 s from its last turn, and any read is a turn. So in a group that was read often and never written, it never reminded anyone.
The time is now kept across turns (`Replica::remind`). `a_lost_replica_of_a_group_that_is_only_read_is_replaced_though_its_first_report_is_lost` failed before that.

On five real nodes with 1,000 groups, an old copy that lacked 300 replicas came back while its links were reset, with and without reads. It caught up every time, and the clients' record held.
But it did so on 0b2396f too, so neither the bug nor the gap has been seen outside the simulator.

Another tester read the mending beside the scheduler's timers, and found no fault. It was not run on real nodes again.

A later tester brought back an old copy that lacked 25 replicas, and the last writes of the rest, among four real nodes. For 12 s, 3 to 20% of its larger packets reset their links, and the groups were idle or only read.
In 8 runs of 8 it had caught up by the time the resets ended, and no read gave an old value, also once another node was killed. So the reminder was probably not needed there either.
