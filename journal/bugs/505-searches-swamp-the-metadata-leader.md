# 505. A returning zone's searches swamped the metadata group's leader

**Status:** fixed, but not run again on a thousand real nodes. The test is `a_silent_metadata_leader_is_not_sought_by_every_node_at_once`.

**Found by:** [a run of a thousand nodes](../investigations/thousand-nodes.md).

## How it showed

When 333 nodes returned, the groups on the metadata group's members stalled for 9 to 30 s.

## Cause

Once the leader was 500 ms behind, every node that waited for it suspected a cut link, and sent its request on four walks twice a second. Each walk reached the leader with a whole roll of boots.
That was more than it could read, so it fell further behind. Its heartbeats, and the rolls that its groups' frames wait for, are in the same queue.

## Fix

From 50 nodes on, a node searches by lot, so that all together do so about 60 times a second. [Entry 153](../153-searches-by-lot.md) has the figures.

## Cost

A node whose link to the leader is truly cut begins its search later: on average after 2 s among 100 nodes, and 20 s among 1,000. A neighbour of the silent member does not wait.
The return itself still keeps a leader with half a core busy for under 3 s.
