# 211. A drained node can be given a replica of the metadata group

**Status:** open, though the seat is now only lent. The fix for [bug 202](202-no-seat-no-fence.md) causes it.

**Found by:** the developer of that fix, who recorded it as a cost. It breaks [promise O6](../checks/promises/promises.md).

## How it shows

Nodes 1, 2 and 3 keep the map, and node 4 is drained. Node 1 is killed, and within seconds the map is kept by 2, 3 and 4. Node 4 used to keep that seat when node 1 returned, until it was stopped or retired.
It is given no data group. A full node takes a seat likewise. It happens only if fewer than three other nodes can keep the map.

## Why both promises cannot hold

S2 says that node 2 may now be restarted, and serves at once. For that the metadata group must have fenced node 1, and must serve after the restart. There are three nodes left to hold it, and one is drained. Each way round that was judged by reading, and none was built:

| Way | Why not |
|---|---|
| Leave the group as it is | That is bug 202: half of the groups stop until node 1 returns. |
| Fence node 1 while it is a member, or shrink the group to nodes 2 and 3 | If node 2 then fails and node 1 returns, nothing can lift the fence. Groups with a connected majority stop, which breaks S1. |
| Give node 4 a seat as it is drained, so that the spare node is an active one | A drained node is there to be stopped. It must then give up the seat to be fenced itself, and comes back drained and without one. |
| Refuse the drain, or end it unasked | No node outside the metadata group could be drained in a cluster of four, or the node would be given data and leaderships too. |

Bug 202 stopped half of the ledger. This one puts a small replica on a node that was to get none, so that fix stays. A cure needs fences that do not rest on the metadata group, which is a change to [the recovery rule](../04-recovery-rule.md).

## Giving the seat back

A drained node that is the newest of three members now loses its seat as soon as three other nodes are open. The map does not say when a node was drained, so that also befalls one that took its seat while it was active. It costs one move of a small group.
A full node keeps its seat, as it does any that it had before.

## Test

`a_drained_node_keeps_that_seat_only_until_another_can_take_it` fails without that.
`a_drained_node_is_given_no_new_replica` demands O6 as it is written, and is expected to fail.
