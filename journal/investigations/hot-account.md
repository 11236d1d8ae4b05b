# What capped one hot account, and what caps a node

**Status:** in [the release's three runs](results-on-one-machine.md#throughput) one account took 115,600 and 104,400 writes/s with quiet p99 under 10 ms, but once only
**70,300 at 16 ms,** which misses both aims. Three nodes do not take 200,000 under 10 ms: they served 106,000 to 139,000. Earlier runs are in [the write path's data](../data/write-path.csv).

The figures are single runs of 6 s on a crowded 32-core EPYC, with data in memory and real-time priority, beside 33,000 quiet writes/s.
[The raw runs](../data/credits-and-pacing.csv) are in a data file.

## One account, offered 125,000 writes/s

Each cap was found by lifting the one before.

| Cap | Served a second | Cure |
|---|---|---|
| 23 MB/s, and 512 admitted requests | About 60,000, by arithmetic | Twice the bandwidth for a lone group, and 2,048 requests |
| Eight entries of 16 KiB in flight | 58,900 | Entries of 64 KiB (7bc25d2) |
| Applying, which is serial | 92,200 | Hashes in front of two trees (8096ac4) |
| | **117,400,** at a quiet p99 of 5.6 ms | |

Later runs gave 88,900 at 7.2 ms and 109,100 at 8.3 ms, with the machine busier. That is probably the governor, which takes a lone group's extra first.

**Larger entries, or more of them?** 32 entries of 16 KiB served a lone account as well: 99,100. With five hot groups the larger ones were cheaper.
Workers took 0.60 cores and woke 5,400 times a second, against 1.03 and 11,100, and quiet p99 was 3.8 ms against 4.8.

**Why only a lone group gets more.** The bandwidth could have been raised for all, up to whatever the governor allows. But five hot groups would then
spend all of the quiet requests' slack, and they can be moved to five nodes instead. One account cannot be divided.

**A wrong guess.** I expected decoding and allocation in the ledger to lead the profile of applying. They were a few percent each. Over a third was
walking trees: the write buffer's, where all of one account's keys begin alike so that every comparison follows a pointer, and the index of outcomes.
A set of hashes now says that a new key is missing, and the index is a hash table. Inserting into the buffer is still a quarter.

## Three nodes, offered 202,000 writes/s

The poller delivers every message, and a third of its time was spent waiting for memory while it found mailboxes. They are now found without a lock,
sixteen at a time, so that the fetches overlap (a629033).

| | CPU a write at 120,000/s, µs | Served of 202,000 |
|---|---|---|
| Before | 175, 182 | 119,400 |
| After | 163 | 155,600 |

Shedding accounts for some of the first row: with it switched off, that build served 166,600, but at a median of 123 ms. Next come the state store's one flushing
thread, which was 60 to 90% busy while applies stalled for 200 to 600 ms, and the cores: at 145 µs a write, 200,000 need 29 of them before the generator's three.
