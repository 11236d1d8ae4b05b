# 337. A restart ended a hold on history

**Status:** fixed. The tests are `a_hold_binds_a_leader_that_was_down_when_it_was_taken` and `a_hold_binds_a_node_that_it_did_not_reach_and_outlasts_restarts`.

**Found by:** an independent test of transactions and history.

## How it showed

One node was restarted after a hold, and 14 s later a held change was gone.

## Cause

Each node obeyed only the holds that it had taken itself, in this boot, and waited just 12 s after a start. The call succeeded however few nodes it had reached.

## Fix

A hold succeeds once most nodes of the metadata group have taken it. [A permit to expire](../135-expiry-needs-a-majority.md) needs the answers of most of them, and one that has restarted or joined within a minute does not count.

## Cost

Nothing expires for a minute after most of those nodes have restarted. `NodeHorizon` has two more fields. A node of 0.3.0 tells of no holds, so [it does not count](384-old-nodes-outvote-a-hold.md).
