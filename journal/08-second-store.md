# RocksDB, or a store in which each copy owns its data

**Status:** in use. The node keeps RocksDB. A second store, `crates/pieces`, was built in 911f4b4, measured at da3f853, and removed
in 6968294. It used less CPU and removed groups almost for nothing, but it wrote four times as much, and no client would notice
the difference in a posting's wait. That is not the clear win that a format of our own must show.

## The problem

[The first store could not do the main job on full groups](41-benchmark-workload.md). One cause looked fundamental. RocksDB keeps all groups
in the same files, so removing a group rewrites its neighbours, and a posting probes filters that cover everybody's keys. Our data comes in
groups of 2 MiB that are moved and removed whole, and a store could use that.

Others have. TiKV's partitioned store gives each region its own RocksDB, which does not stretch to 240,000 groups. EvenDB keeps a file
for each range of keys. ScyllaDB gives each tablet its own tables, and moves them as files.

The rule was set beforehand. We keep the library if it meets the targets, which for a store alone are 20,000 postings a second, a p99
of 2 ms, at most 2 disk reads a posting, and opening within 30 s, with 240,000 groups and 2 billion keys in 8 GiB of memory.

## The options

**RocksDB** (b3c8724) holds the files, filters and cache. The node has its own write buffer in front, ingests finished files, keeps
balances apart from entries, and directs compaction in bounded steps.

**Pieces** has no RocksDB at all, and takes 1,900 lines.

- A write goes to its group's own memtable, and to one journal that all groups share.
- A memtable is flushed alone, as a sorted run of its group. Only runs of one group are merged, about five at a time.
- A run consists of immutable *pieces* of up to 3 MiB, in one sparse file. A piece's filter and balances stay in memory.
- The journal is also the catalogue. A sweep flushes each group in turn and records its pieces afresh, so that the journal can be cut.
- Removing a group frees its pieces. Everything has a checksum.

**A mixture** was not built: RocksDB for recent writes, and pieces for older data. It would pay for RocksDB's lookups and for a format of our own.

## The numbers

Both ran under `crates/server/store/examples/postings`, through the real ledger, in an open loop. At da3f853, `--pieces` selects the second store.

```text
scripts/limit-memory 1G postings fill DIR --groups 2048 --threads 8
scripts/limit-memory 1G postings run DIR --seconds 45
```

The first table is from a machine that ran nothing else. The stores took turns, in single runs of 30 or 45 s at 20,000 postings a second, with 1 GiB
of memory including page cache. A read is 4 KiB, and background work is included. [All runs are in a data file](data/second-store.csv).

| Data | Store | p99, ms | p99.9, ms | CPU a posting, µs | Reads a posting | Bytes written a posting |
|---|---|---|---|---|---|---|
| 1 GiB | RocksDB | 0.22 | 0.43 | 36 | 0.01 | 225 |
| | Pieces | 0.19 | 0.50 | 21 | 0.04 | 1,021 |
| 4 GiB | RocksDB | 0.25 | 0.51 | 47 | 0.02 | 288 |
| | Pieces | 0.25 | 0.56 | 30 | 0.07 | 1,133 |
| 16 GiB | RocksDB | 0.28 | 1.16 | 50 | 0.02 | 290 |
| | Pieces | 0.33 | 10.5 | 32 | 0.12 | 1,203 |
| 252 million tiny keys, an eighth of a node's | RocksDB | 0.81 | 1.64 | 103 | 0.73 | 67 |
| | Pieces | 0.40 | 0.66 | 30 | 0.24 | 554 |

Runs this short see few of the larger merges, so both stores will write more in the long run, and RocksDB's figure is the more flattered.

| For each group of 2 MiB | RocksDB | Pieces |
|---|---|---|
| Taking it in, the making of its data included | 11 ms of CPU | 5.6 ms |
| Reading it out | 9.3 ms of CPU, 291 MB/s on one thread | 1.8 ms, 982 MB/s |
| Removing it while its neighbours stay | 22 to 24 ms of CPU, 4 MiB read, 2 MiB written | 0.2 to 0.7 ms, nothing read or written |
| Disk, as freshly filled | 2.20 MiB | 2.11 MiB |

The removals, and all that follows, ran on a crowded machine whose disk was at times saturated by other work. Counts from there can be used, and times cannot.

| | RocksDB | Pieces |
|---|---|---|
| The full count: reads a posting in minutes 2 and 7 | 0.49 and 1.03, and 1.88 by minute 21 | 0.03 and 0.06 |
| The full count: CPU a posting in minute 7 | 111 µs | 36 µs |
| The full count: minutes of the first seven with a p99 over 2 ms | 2, at real-time priority | 4, at ordinary priority |
| The full count: opening | 2.1 s after the fill | 0.5 s after the fill, and 6.0 s after the run |
| Overwriting 0.5 GiB once: bytes written for each entry | 410 | 2,490 |
| The same: disk afterwards, with plenty free | 1.3 GiB | 0.75 GiB |
| One group of 3 GiB: bytes written a posting | 211 | 1,835 |

In the last three rows both stores stalled for seconds, so those runs show that each holds a large group, and not that it serves one well.

## Why RocksDB

On the quiet machine both are well inside the targets, and neither adds a millisecond to a write that may take ten. Pieces saves 15 to 75 µs of CPU for each
replica of a posting. It pays with four to nine times the writes, on the disk that the log syncs to, and hot groups pay most.

Its cheap removals are real, but RocksDB's are affordable: 2,000 cost about 45 s of one core, in the background. On the crowded machine, 512 gave
their space back within 150 s, against 9 s for pieces.

The price of a format of our own is the rest of the work. Pieces passed random work and crashes against a model (20 seeds of 8 crashes), but those crashes never lost an
unsynced write to the file of pieces, and it never met a power cut. It had no compression, no tables for the checkpoint, and no handling of a full disk, and its largest
merge needed room for a whole group.

**What would reopen this** is the full count. There RocksDB's reads kept rising, because balances pushed filters out of the cache. Since 0eceff0 it keeps
the filters, which at an eighth of the count took reads from 0.94 to 0.14. When this was decided, neither store had held a p99 of 2 ms for 30 minutes at the full count,
and `storm-full` had been run on neither.
If RocksDB cannot do so on a quiet machine, or if removals disturb quiet writes, start from da3f853.

## Wrong guesses

- That merging only within a group would write less. A group's share of the memory is a few kilobytes, so its runs start tiny and are merged many times, and
  the journal repeats what the log already holds. RocksDB's flush takes all groups at once, and is already a large run.
- That a posting would read nothing. It reads nothing itself once the filters are loaded, but the merges behind it read more than RocksDB's did in these runs.
- That the sweep would keep up by itself. On a saturated disk it did not, and a store of 1.1 GiB took up to 2.0. Writers were then made to wait for it.
- That moves would need pieces to be sent as they are. Decoding them gave nearly 1 GB/s on one thread, ten times what a move needs.
