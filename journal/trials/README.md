# Trials before version 0.4

These studies of version 0.3.1 (9c258c6e) chose what 0.4 would build. They hold its prototypes and models, and the designs that lost.
Most timings are single runs on a crowded machine, so trust their counts more than their latencies. Every patch is an experiment against that commit.

| Trial | What it found | What lost | What became of it |
|---|---|---|---|
| [The write path](write-path/README.md) | A write's 285 µs go to threads and layers, and only 7 to Raft. Long stalls come from the disk and the host. | One sync at a time, a longer poll interval, huge pages for code, and fixed shards | Flat mailboxes ([200](../200-flat-mailboxes.md)), lanes ([201](../201-lanes.md)) and a compiler profile ([250](../250-profile-guided-optimisation.md)) were built. Stages and a Raft of our own were not. |
| [Payments](payments/README.md) | If a busy account votes in advance, a payment is one log entry. | A batched vote, Calvin's sequencing, and one log for all accounts | It was built, with recovery ([210](../210-standing-prepares.md)). |
| [Cold data](overload/README.md) | Admission could not see the queue for disk reads, so a full cluster served 3% of its load. | A fixed limit on the leader's own queue, which left followers full | Admission goes by queueing delay ([220](../220-overload.md)), and balances stay in memory ([181](../181-hot-balances.md)). |
| [The store](store/README.md) | Freeing and allocating blocks delays the log's syncs more than writing does. | A store of segments, and allowing bulk work one request at a time | RocksDB stays, and reuses its files ([180](../180-table-reuse.md)). |
| [Ledger time](time/README.md) | Three rules can replace leases and every node's own opinion of the time. | Followers that refuse early entries, which a model refutes in 11 steps | It was built ([165](../165-three-rules-of-time.md)). |
| [Growth](growth/README.md) | A node without data ends the wait on three nodes. Five voters need one more clause in the rule for restarts. | Splitting in place inside Raft, doubling the groups, and linear hashing | Witnesses ([311](../311-witness-nodes.md)) and five replicas ([312](../312-five-replicas.md)) were built. **Splits were not.** [Their design](growth/README.md#1-splits) and its model are ready, at an estimated 6,000 lines. |
