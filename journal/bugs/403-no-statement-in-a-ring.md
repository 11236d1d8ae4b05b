# 403. In a ring of five, a node could not forward to some groups

**Status:** fixed. The tests are `all_but_repair_works_while_each_node_reaches_only_two_others` and `statements_and_listings_get_from_one_end_of_a_chain_to_the_other`.

**Found by:** the test that crosses every operation with every lasting fault.

## How it showed

Each node reached only two others. For 10 of the 60 pairs of a node and a group, a statement by `Ledger.Execute` ended as `NOT_LEADER` every time, though all groups served.

## Cause

While any holder of the group was in reach, only holders relayed, and a request passed one relay at most. Take a group on nodes 1, 2 and 3 that node 1 leads. Node 4 always asked node 3, which is cut off from node 1 too, and never node 5.

## Fix

If a relay was no help, the call's next attempt at that node follows the route that [probes have found](../145-one-way-between-nodes.md). The two ways alternate, since a probe tests only client ports.
The search runs in the background, so no failover waits for it. A route of several relays travels in a header, from which each takes itself off.

## Cost

A node whose requests find no way to another searches for one, about once a second. That includes a dead node. A call that needs the route first spends an attempt on the usual relay.
Nothing is added to a pipeline's writes. A node of 0.3.0 ignores the header, and acts as the last relay.
