# RocksDB, or segments for each copy

**Status:** RocksDB stays. Segments were not built into the node. The rule below was written after RocksDB's counts were known, and before any run of segments in a node.

**The other design** gives each copy its own immutable segments in preallocated files, with its filters and balances in a head that stays in memory. It follows [the second store](08-second-store.md).
A prototype of 925 lines had no overwrites, deletes, scans or concurrency. A finished one is put at 5,000.

## The rule

Build segments if all three hold.

1. A target is missed: by a count, or in two of three runs on a machine that does nothing else.
2. The work that segments would remove is at least as large as the miss. That is flushes, merges, purges and the search of many runs, less what the prototype spends in their place.
   For a miss in latency, the same run must meet the target with merges and purges held back.
3. No change to the present store of under 500 lines would do.

They replace RocksDB only if they then meet that target and lose no other, do as well for one account of 3 GiB, survive simulated power cuts, and migrate today's directories.

## The targets

The runs are those of [the sieve](75-sieve.md). One `storm-full` also ran to its end, with a tenth of the groups, a quarter of the loads and shorter windows, at a load of 47. All its 2 million answers were right.

| Target | Result | By which run |
|---|---|---|
| Quiet p99 under 10 ms in `storm-full`, with 99.99% served | **Not measured.** The small run had 8 to 74 ms, where the machine's limit was 7.4. It missed 10 of 626,000. | |
| Under 0.3% of postings read, from a minute after a start | **Met,** by the store alone: 0.04 to 0.07% | 2.13 and 2.16 billion keys |
| CPU on full groups at most 1.5 times that on empty ones | **Not measured.** Estimated at 1.35 times 150 µs. | Each replica adds 4.5 µs of lookups, and 7.3 rewrites at 2.2 µs in place of 3 µs of merging. |
| A move reads and writes 1.1 times the group | Writes **met,** at 1.09. Reads [met on fresh data](78-cost-of-a-move.md), and **missed** at 1.41 just after a quarter had been replaced. | The small `storm-full` |
| A removal writes at most twice what it frees | **Met while data turns over:** merges dropped it for nothing. In the model the bottom is rewritten every 8 or 9 hours. **Missed otherwise:** the purge after three days writes [about 35 times](60-honest-full-groups.md) what one sparse wave frees. | 952 groups, overwritten |
| Disk at most 1.5 times the data | **Met, narrowly:** 1.24 to 1.50, beside a step's room. The model gives 1.42 at full size. | The same |
| Half an hour of storms with deletes | **Not measured** | |

## Applying it

| For one replica's posting | RocksDB | The prototype |
|---|---|---|
| Postings that read | 0.04% | 0.16% |
| Bytes written, over a turnover | 1,558 at 2 GiB; est. 2,400 at 470 GiB | 1,086 |
| CPU of the store, on empty groups | [10 µs](70-flush.md#is-rocksdb-to-blame), of which 6.4 are flushes and merges | |
| The same on full ones | Est. 27 µs | 6 µs |

**The 10 ms does not call for segments.** The poller is what limits it, and RocksDB's code takes about 1.3 µs of a write there. Only a miss of `storm-full` that the test in the second condition blames on merges would change that.

**Nor does a burst of 300,000 a second on empty groups.** The store alone took 276,000 at a load of 80, and is a quarter of a write's CPU. The flush has little to spare at that rate.

**The move's reads fail the second condition.** Segments would read their dead quarter too.

**One miss meets all three: a sparse removal from a node whose data does not turn over,** which includes one that only appends. RocksDB can bound the time that those bytes stay, or the cost of freeing them, but not both.
We keep the time. It costs a paced rewrite of under a third of the store for one wave, and at most the whole store, once in three days. That is 0.6 to 2 MB/s, where merges at the full rate write 48.
So by the rule alone segments would be built, and we depart from it: no client gains from that. Without the limit of three days the target would be met, and a removed replica's bytes could stay for ever.

**What would need them** is a lasting rate far above 20,000 postings a second on a full node. The merge into the bottom has one thread, of about 450,000 records a second.
That keeps the disk under 1.5 times up to an estimated 65,000 a second. Twelve nodes for 400,000 writes would each apply 100,000, and write about 240 MB/s. Merging several ranges at once should be tried first, though it saves no bytes.

## The smallest plan, should it come to that

1. Keep the buffer, the log, and RocksDB for heads, numbers, outcomes and young entries. Only the two largest tiers of entries change, where most rewrites and nearly all bytes are.
2. A merge that would reach those writes one segment for each copy instead, and lists it in RocksDB in the same step. So there is still one commit point, and old directories migrate by merging.
3. A copy rewrites its own segments when a fifth of them is dead. A removal frees them, and a move reads them whole. The sieve holds their filters.
4. A copy of over 64 MiB stays in RocksDB, which suits it, so the large account's risk is not taken.

That is put at 2,000 lines, and at about 1,500 bytes a posting. Neither has been tried.
