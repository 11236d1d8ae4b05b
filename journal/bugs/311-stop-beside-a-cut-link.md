# 311. With one link cut, the tools approved a stop that ended all service

**Status:** fixed. The tests are `a_leader_may_not_stop_while_its_followers_do_not_hear_each_other` and `the_only_node_that_reaches_both_others_may_not_stop`.

**Found by:** an independent test of the operator's tools.

## How it showed

Nodes 2 and 3 could not reach each other, and node 1 led every group. `status` said healthy, and `safe-to-stop 1`, `cluster wait` and `/readyz` succeeded. After the stop no group served.

## Cause

A survey asked only whether each voter followed the leader, even if that leader was the node to stop.

## Fix

A census names the peers that its node does not hear. A group is short of a copy if two voters that stay are out of touch, by the word of either, and `status` names the pair. The metadata group, with five voters, needs only one that reaches all the others. [The design](../141-verdicts.md) has the options.

## Cost

A cluster with such a link is degraded, so `cluster wait` and `/readyz` wait until it is mended. Either end should still be allowed to stop, but an independent test once saw `safe-to-stop` refuse all three nodes. A link between two nodes of 0.3.0 is not seen.
