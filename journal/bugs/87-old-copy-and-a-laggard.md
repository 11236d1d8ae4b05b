# 87. An old copy of a revived metadata replica was elected by a member that lagged

**Status:** fixed.

**Found by:** the model of the recovery rule.

## How it showed

It was found in the model, while [bug 85](85-newcomer-awaits-a-revival.md) was being fixed, and then staged in the simulator. Node 4 was taking the vote of node 3, which was away, when nodes 2 and 4 were lost. The metadata group was revived on node 1.
A copy of that disk from before the move was then started, and node 3 elected it, though it lacked committed entries. The map could so have had two histories.

## Cause

[The fix of bug 5](05-old-copy-of-the-survivor.md) let a metadata replica's own log decide whether the group may have been revived. By the copy's log, nodes 1 and 3 were still a majority.

## Fix

A restarted metadata replica is silent until its map is current, if that map has leapt since its last committed membership. Any living member's answer brings the leap.
`recover` lists such a replica even if its group has only one destroyed disk, so that it can call the map current.

## Test

`an_old_copy_of_a_revived_metadata_replica_elects_nobody_with_a_member_that_lags` fails without the fix, which is also the planted bug `overlook-leap`. So does [the model](../checks/recovery-model.md#the-metadata-groups-own-clause).

## Cost

[The fifth wait](../../docs/guarantees.md#the-waits) now meets every metadata replica that restarts after `recover` and before it has caught up.

## Review

A second reader saw the test fail without the fix. [The stagings for bug 85](85-newcomer-awaits-a-revival.md#review) found nothing.
That `recover` lists such a replica had no test. It now has `recover_calls_the_map_current_for_a_metadata_replica_from_before_a_leap`, which fails without that clause.
