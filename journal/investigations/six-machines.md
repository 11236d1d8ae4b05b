# Full groups on six machines

**The question,** written before any run. On one machine `storm-full` misses 10 ms, and the time goes into the log's syncs. But there four nodes share one
virtual disk, which has one queue. Does the storm hold on full groups when each node has its own cores and disk, in three zones?

**The target.** The stressed node's worst window is within 2 ms of the limit in the median pair, and under 10 ms wherever the limit is under 8.
[The usual rule](../checks/disturbed-runs.md) says which pairs are disturbed, and those are reported too.

**The least that can tell.** Six nodes, since a wave must have a second node in the stressed one's zone to go to. Each zone has one load machine.
