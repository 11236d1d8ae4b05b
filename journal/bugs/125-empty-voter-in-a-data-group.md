# 125. A data group with an empty voter stayed stopped after another loss, and `recover` called it sound

**Status:** fixed.

**Found by:** the developer who fixed bug 114.

## How it showed

It was suspected while [bug 114](114-empty-voter.md) was fixed, and then staged. A disk went back to before it had its replica of a group. Before the leader had refilled it, the leader's disk was destroyed.
The third member had a whole copy, but the group never served again, and `cluster recover` reported success. It takes two faults. No data was lost.

## Cause

A replica without a copy casts no vote, and in a data group only a leader could send it one. `recover` counts it towards a majority.

## Fix

The fix of bug 114 now holds for every group: a candidate sends a snapshot to a voter that says it has none. In a data group it does so only from its fourth campaign on, so that an election which the others can win moves no data.
The receiver takes it only once it has its answers, and keeps its floors. [The model](../checks/recovery-model.md#newcomers) already has this step beside a rollback of any disk. The recovery rule is unchanged.

## Test

`a_data_group_with_an_empty_voter_serves_after_it_loses_another_disk` is staged, and `a_candidate_in_a_data_group_does_so_too` runs real processes. Both fail without the fix.
The attacks in the review of bug 114 were made on data groups too.

## Cost

Like any urgent snapshot, this one is not first [compared with another copy](98-laggard-gets-a-damaged-copy.md). In a group that no client calls on, it may begin only after two minutes or so.
By reading, the large copies of two candidates that cannot reach each other can displace each other at the receiver, for as long as that lasts.

## Review

A second reader only read the change and its tests, and found no fault. It widens who may send a copy and who may ask for one, and touches no rule for votes or floors. Nothing was run or staged.

A later tester, on four real nodes, had a disk acknowledge writes with one other member alone, and go back to before it had its replicas. That member was killed as the old disk learned of them, which left a candidate that lacked the writes.
In 12 runs the empty voter took the candidate's copy, but elected nobody with it, also after either was restarted. No read gave the old value, and all had the new one once the holder was back.
