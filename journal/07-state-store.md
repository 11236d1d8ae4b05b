# The state store: stock RocksDB, fed by whole files and told what to merge

**Status:** in use. It replaces the first store's [unordered writes](superseded/state-writes.md), [tiered compaction](superseded/tiered-compaction.md) and
[handling of compaction debt](superseded/compaction-debt.md). A store with a format of our own was built beside it, and is compared with it in [the entry on the second store](08-second-store.md), which also has
both at 1, 4 and 16 GiB on a quiet machine.

**Problem.** A full node holds 470 GiB in 2 billion keys. The first store could not get there. Its compaction could rewrite everything at
once, and killed nodes whose disks were less than half full. A balance shared its block with cold entries, so a posting read the disk. A
move inserted 9,000 keys one by one, and a removal wrote as many tombstones.

**Choice.** RocksDB is unmodified, and keeps its files, filters, cache and manifest. Its memtable and its choice of compactions are not used.

| Part | What it does | Instead of |
|---|---|---|
| Write buffer | Small hash tables over arenas, each shared by a few groups, and [sorted only when needed](investigations/cpu-of-a-write.md). It now [takes drafts whole](69-whole-drafts.md). A flush turns all writes before one moment into files, ingested in one step. | The memtable, whose writers all stop during an ingestion. That had ruled out ingesting snapshots. |
| Tables | Entries, numbers, outcomes and the store's own records never share a file. A key that was last written by `Add` is a number. | Column families, which the Rust crate cannot ingest into atomically. Sorting by the size of a value, which a read does not know. |
| Compaction | Seven runs of a like size become one, in steps of at most half of the disk's reserve. All are merged when the newer runs are three times the oldest, or half of the spare room. Tables other than entries merge sooner. | Levels, which had [written 13 bytes for each one flushed](superseded/tiered-compaction.md). RocksDB's tiers, which need room for the whole store. A database for each range, whose room still grows with a merchant's group. |
| Balances | The latest values of recent numbers are kept in a hash table, which every write passes through. | The block cache, where each flush and merge made them cold again. Four nodes then read up to 20,000 blocks a second. |
| Bulk writes | A leader gives writes of 2 KiB or more their slots at a rate that falls with compaction's debt. They wait half a second at most. | Stopping flushes, which stalls every write. Pacing by group, which a load that goes round many groups escapes. |
| Moves | Copies are numbered as they arrive, so their files overlap nothing and go straight to the bottom. | Insertion key by key, which wrote 447 to 673 bytes for each 230-byte entry. It is now 252. |
| Removals | Files that hold only removed copies are dropped. The others are rewritten through a filter, for a whole wave at a time. | A range tombstone, which frees nothing until it has been merged to the bottom. |
| Filters | Partitioned, so that a miss costs one small read. Ribbon filters at the bottom take about 1.4 bytes a key. | Whole filters, of which one miss reads megabytes. |

Of the alternatives, only the first store, and RocksDB's levels on [a small disk](30-full-disks.md), were run. The rest were ruled out by reading.

Data is named by its copy and then by its account's hash, with no group number, so a split can give two groups ranges of one copy.
A group does not yet record its range. Only initial copies borrow their number from their group.

## Figures

`crates/server/store/examples/postings` runs 20,000 postings a second through the real ledger, on the store alone. A read is 4 KiB from the disk, and
includes compaction's. These are single runs on a crowded machine, so the costs are fair and the p99 is not.
[The data file](data/state-store.csv) has every window.

| 1 GiB of memory, 120 s | Data | CPU a posting, applying + background | Reads | Bytes written | On disk afterwards |
|---|---|---|---|---|---|
| The first store | 1 GiB | 64 + 11 µs | 0.28 | 1,572 | 1.8 GiB |
| The first store | 4 GiB | 91 + 22 µs | 1.04 | 2,997 | 5.2 GiB, and 8.9 after filling |
| This one | 4 GiB | 45 + 5 µs | 0.07 | 529 | 5.0 GiB, and 4.5 after filling |
| This one, one group at 12,000 a second | 3 GiB | 17 + 3 µs | 0.03 | 333 | 3.5 GiB |

Those runs, and this arithmetic, are from when five runs were merged at a time. Runs of minutes never reach the large merges. A full node rewrites an entry about eight times: one flush, five tiers, and twice
for the bottom. With the other tables that is about 2.6 kB a posting, or 50 MB/s. On a disk that is 80% full it is about 4 kB, because the
bottom is rewritten sooner. Nobody has run that.

**At the full count** of 240,000 groups and 2 billion tiny keys, with 8 GiB, it filled 34 GiB in 176 s, opened in 2.1 s, and took 20,000 postings a second
for 30 minutes. Reads rose from 0.4 a posting to 1.9, against a limit of 2. **The p99 missed its 2 ms in 17 minutes of 30,** and was 39 ms in the worst.
The disk was shared with other benchmarks. That run was at b3c8724, before the cure for the rising reads below. At 6b76cd9, reads settled at 0.4 a posting, and p99 at 0.6 to 1.5 ms, in a run that was cut off after ten minutes.
Its first minute had a p99 of 3.8 s, because 2.8 GB of filters are read only when they are first needed. Reading them before serving would hide that, at the price of a longer absence. They are now [read before the node leads](bugs/103-node-leads-before-it-is-warm.md).

**The figure for space has been met once.** A disk of 512 MiB takes 128, and has them overwritten twice. The same test for 6 GiB on 8 has passed one run of three. Its first run timed out on a
crowded machine. In its second, at ea6190e, **the node with the small disk died** in the last pass, because compaction found no space. Two causes were found by reading. Each thread sized its
step from the same free space, and a slow step keeps on the disk every file that was live when it began. Steps now count each other's room, and hurry when it is short (4530426).
The third run, with that cure, passed. The fill took 203 s and each overwriting about 300 s, during which writes were refused 343,000 times for lack of room, and sent again.

## Why `storm-full` misses

**It no longer collapses, but its wave's p99 is still too high.** On 4530426 and a quiet Xeon, the wave gave 11.4 ms and the other windows 4.2 to 7.2, and the space was back 146 s after the wave.
On 263a3be and an EPYC, [three runs](investigations/results-on-one-machine.md#full-groups) gave 10.8 ms in the wave, and 20 and 29 while the host was crowded.
What remained was [the sum of all work on a disk that four nodes share](46-sharing-the-disk.md).

At f22489a, 12% of quiet requests were missed in the calm, and the wave
took 240 s. In a full-size run of 61650e5, none was missed in the windows that were recorded, and the wave took about 36 s. But p99 was 10 to 22 ms in each two seconds from the calm to
the cleanup, on a host that withheld 468 s of CPU, and the space had not come back when the run was stopped, about 300 s after the wave. [All runs are in a data file](data/full-groups.csv).

| Cause | Cure | Effect |
|---|---|---|
| **The stack of levels crept upwards.** A run that arrives during a merge lands above the levels that the merge then empties, and all later runs land above that. Height counted as debt, so a fill ended at the limit where flushes stop. | Stranded runs are merged down once the gap is wide. Debt is now the runs beyond those usual for the store's size. Merges go four times as fast as recent flushes, and bulk writes are slowed. | With a third of the data, no request was missed, and the wave took 8 s. |
| **Balances and snapshots were read block by block.** | Balances have a table of their own, and a snapshot reads a whole group at once. Merges became lazier in the same build. | With a third of the data, p99 fell from 7 to 41 ms to 6.5 to 9.6, in single runs. A wave's reads fell from 27,000 a second to 7,500. |
| **Large merges did most of each step twice.** A step takes everything beneath its files, so it overshoots by half a file of every run. With seven runs that is 25 files, and a step had 32. | A step has 128 smaller files. Small runs stay out of large merges, and wide files are split. | The fill took 199 s, against 229 to 288. |
| **A purge waited for slow steps,** which may take minutes. This was found by reading. | Steps hurry while a purge waits. | At a quarter of the size, the space came back in 100 s. It has not been run at full size. |

RocksDB cannot move a stranded run down without rewriting it, since it refuses such a move while a compaction filter is set. In a model of 110 flushes, merging seven runs at a time and
the bottom at a quadrupling rewrote each byte 2.1 times with 8.3 runs on average. Five and a doubling gave 2.9 and 7.0.

Gearing merges to flushes had been tried before, without gain. The creep was then still hiding its effect. These were found earlier, at [a quarter of the size](data/storm-quarter-full.csv):

- **The log read before it wrote.** It overwrites old files, so an append that ended within an uncached page made the kernel read that page.
  Spares were read into the page cache beforehand, at up to 72 MB/s a node, but compaction pushed them out again. Beside a compaction, a log thread was
  waiting for such a read in up to 18% of samples. Appends are now padded with zeros to the end of a new page, and both kinds of read have gone. The p99 was too noisy to show a gain.
- **Wrong guesses.** No thread had major faults, reclaim took about 2% of a node's CPU and nearly all of it in compaction, and applying read about 1 MB/s from the disk.

## What failed

- **A few deletions can cover the whole store.** One small file of tombstones lay over 200 MB of large values, no step could take it, and a full
  disk stayed full. Such a file is now cut up first: into eighths, blocks, or single keys.
- **Filters were pushed out of the cache at the full count,** by the blocks of numbers, although RocksDB gives filters priority. Now only one read of
  a number in sixteen may fill the cache, when the two do not fit together (0eceff0). At an eighth of the count, reads fell from 0.94 a posting, and
  rising, to 0.14, and falling.
- **Memory grew for as long as a node ran,** to 7.2 GiB in half an hour. RocksDB leaves a deleted table's blocks in its cache until something displaces them, and a large machine's cache never fills.
  They are now dropped with the table (135fe93). In `soak` at 0.15 of its size for 12 minutes, the last third's peak fell from 1.27 times the middle third's to 1.09.
- **Reading further ahead for snapshots** gave 70 and 102 MB/s on one thread, against 93 and 15. That is noise, so it was not kept.

## What is left

- A leader slows bulk writes by its own debt, and does not know its followers'.
- A full node that has just started reads its filters as postings need them, and is slow for about half a minute.
- The store cannot tell new keys from overwritten ones, so on a nearly full disk it rewrites the bottom even for a ledger that only appends.
- Removing one copy rewrites a file of every run. That is cheap for a wave or a span of groups, and dear for a steady trickle of scattered ones.
  Above the bottom, RocksDB leaves a tombstone for each purged key until the next merge.
- Half of a posting's CPU is RocksDB's two lookups, most of it in probing each run's filter.
