# Background work uses the disk in small, direct requests

**Status:** in use (e5830bc). It took the storm's calm p99 from 9 ms to 5.4, and ended stalls of 80 ms. The runs are in [write-path.csv](data/write-path.csv).

## The problem

On a quiet machine the storm's p99 was 9 ms in the calm and 38 to 50 ms in the hot window, and nearly all of that was the log's sync. We had put such tails down to the disk.
A trace of the block layer (`perf record -e block:block_rq_issue -e block:block_rq_complete`) showed that the disk answered in 0.05 ms, unless one of our own requests was in front.

- **Compaction's reads.** RocksDB asked for 256 KiB at a time, but the kernel read up to 7 MB ahead. Each megabyte held the disk's one queue for up to 4 ms.
- **Flushes.** RocksDB's file writer drops its pages from the cache after each megabyte, and that sent them to the disk in one burst.
- **Deletions.** Tables were meant to be held open and shrunk slowly. But the thread that looked for new ones was busy shrinking, so many were never held, and were freed whole.
  Even steps of 512 KiB sometimes stopped the disk for 78 ms.

## Options

Fifteen threads each wrote 8 KiB and synced, once a millisecond, beside five threads of background work. These are single runs of 4 s ([data](data/disk-requests.csv)), by a small program that was not kept.

| Background work | MB/s | Sync p99, ms | p99.9 |
|---|---|---|---|
| None | 0 | 0.6 | 0.8 |
| Reads through the page cache, with the kernel's read-ahead | 300 | 10.0 | 17.1 |
| The same in pieces of 128 KiB, without read-ahead | 300 | 1.3 | 1.8 |
| Direct reads of 512 KiB | 300 | 1.8 | 2.5 |
| **Direct reads of 128 KiB** | 300, 1,000 | 1.0, 1.0 | 1.3, 3.9 |
| Writes through the page cache, sent on every 256 KiB | 300 | 1.2 | 1.7 |
| **Direct writes of 128 KiB** | 300, 1,000 | 1.2, 1.2 | 3.7, 3.1 |
| Freeing 4 MiB at a time | 300 | 5.4 | 7.0 |
| Freeing 512 KiB at a time | 300 | 2.6 | 7.4 |
| **Freeing 128 KiB at a time** | 300 | 1.0 | 2.4 |

So the size of a request matters far more than the rate.

## The choice

Every table is read and written directly, 128 KiB at a time, and is freed in steps of that size. It is held from the moment that the store lists it.
The page cache without read-ahead would have done as well, but RocksDB offers no way to turn that off for compaction's files. A file system that refuses direct I/O gets the page cache.

The price is that only the block cache holds tables now, so a block of a new file costs one read when it is first used. The log still goes through the page cache: direct writes made no difference to its syncs.

Deleted tables were [later reused](180-table-reuse.md), as the log's files are, so that little is freed at all.
Freeing still causes pauses of about 4 ms when several nodes on one disk do it at once.

## Wrong guesses

- Version 0.1 tried direct I/O, and saw no gain. It was not traced, so nobody saw which requests were still large.
- I lowered compaction's rate several times, to spare the log. That made the stalls rarer, and no shorter.
- The median apply was 0.2 ms, so I thought that most writes missed the cache. That histogram counts only the ones that did.
