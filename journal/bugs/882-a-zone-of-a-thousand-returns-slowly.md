# 882. Among 1,000 nodes, a returning zone can overload the metadata group for minutes

**Status:** open. It has no test of its own.

**Found by:** [1,000 nodes on 126 small virtual machines](../investigations/separate-machines-0.4.md#a-thousand-nodes). A zone of 333 was not let in within 35 s of its start. The loss of another zone then stopped the cluster.
The metadata group still could not serve 150 s after that zone's start, though every node was running.

## Likely cause

Every returning node calls on the five members of the metadata group, and calls again when it gets no answer. The first member had over 1,100 open files, and its links timed out 900 times. It shared 3 cores with seven other nodes. No profile was taken.

## What helps

With machines of their own for those five, a zone was back within 35 s, and missed 741 deadlines. A zone that was started at one machine of eight nodes a second was let in at about that pace.
Random exponential backoff that grows with the cluster has not been tried.
