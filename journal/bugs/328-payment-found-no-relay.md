# 328. Two cut links stopped all payments between two groups

**Status:** fixed. The tests are `a_group_whose_nodes_are_out_of_reach_gets_its_steps_by_any_node_that_reaches_it` and `a_relay_waits_for_a_slow_leader_that_it_reaches_and_for_no_other`.

**Found by:** an independent test of transactions.

## How it showed

The payer's leader was cut off from two of the payee's three nodes. Both accounts took plain writes, and every payment got `BUSY`.

## Cause

Only another holder of the group could relay a step.

## Fix

If half of a group's nodes are out of reach, every second copy of a step goes to some other node as a relay, each in turn.
A relay no longer gives up after 500 ms while a node that it hears has the step. The messages are those of 0.3.0.

## Cost

Steps for a group that has stopped also occupy other nodes, for half a second each. On very slow disks a step may run twice, which is harmless.
