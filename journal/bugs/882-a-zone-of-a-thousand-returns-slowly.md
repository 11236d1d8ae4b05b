# 882. Among 1,000 nodes, a returning zone can overload the metadata group for minutes

**Status:** fixed in virtual time, but not run again on a thousand real nodes. The four tests in `control/tests/cluster/zones.rs` fail without the fix.

**Found by:** [1,000 nodes on 126 small virtual machines](../investigations/separate-machines-0.4.md#a-thousand-nodes). A zone of 333 was not let in within 35 s of its start. The loss of another zone then stopped the cluster.
The metadata group still could not serve 150 s after that zone's start, though every node was running.

## Cause

The members' heartbeats waited in one queue with the requests of the whole cluster, and a member sent nothing while it worked that queue off. So the members lost each other.
With no leader, every node repeated its requests to all five, and asked them for the clock, without backing off. That kept them behind.

A return also held up other nodes' fences. The placement driver began no round while any incarnation was being stored, and left fences out of each round that had a join.

That is how 999 control planes fail in virtual time. No profile of the real failure exists.

## Fix

A bounded backlog for the messages of distant nodes, exponential backoff with jitter, and less work for each node that returns. [Entry 420](../420-a-returning-zone.md) has the counts.

## Cost

After a long outage of the metadata group, the nodes of a cluster of 1,000 come back over about 12 s. The incarnation table is stored under several keys once node ids exceed 63.

The loss of a second zone before the first is back still stops the groups that have a replica in each, as it must.
