# 137. After a node took another's old address, moves never ended and damage went unnoticed

**Status:** fixed.

**Found by:** a tester of the operator's tools, on real processes.

## How it showed

Node 2 got a new address, and node 3 took its old one. Moves off node 2 then stood still for good, and three passes of the scrubber missed a leader's damaged copy. Every node was up, and `status` said healthy.

## Cause

The scrubber kept its connections by node id, and dropped one only after an error. The old address still answered, for another node, and those answers were ignored.

## Fix

A connection is used only while the node's address is the one that it was made to (`scrub/peers.rs`). `Condemn` fails for another node's replica, where it said that all was well. Forwarding and the clients already went by the address.

## Test

`a_leader_compares_copies_with_a_node_whose_old_address_another_has_taken`.

## Cost

None.

## Review

Both reproductions pass. Five times two nodes swapped addresses, between moves off random nodes. Every move ended, and the export was unchanged.
