# New tables overwrite the files of deleted ones

**Status:** in use.

## The problem

Every window that the storm missed on a quiet machine was in its cleanup, and a flight recorder blamed the log's sync for over nine in ten of the slow writes there.
The disk has one queue, and holds ext4 mounted with `discard`. Five logs each synced 8 KiB every 450 µs beside 200 MB/s of bulk work, in direct requests of 128 KiB:

| Beside the logs | p99 of a sync, ms |
|---|---|
| Nothing | 1.4 |
| Reading; writing new files; freeing in steps, each alone | 2.7; 2.6; 3.6 |
| All three, as a merge did | 22 (5.7 to 37) |
| Reading, and overwriting old files | 3.8 (2.2 to 5.4) |

So the harm comes from the combination, and freeing is the part that can be left out.

### What the plain storm does to the disk

These are the system calls of five nodes of 0.3.1, in one storm at half its size on a crowded machine. The hot groups got a twentieth of their usual rate, so the cleanup was long and its merges were few.

| Window | Seconds | Tables from flushes | From incoming copies | From merges | Tables deleted | Steps that freed 128 KiB | Log files made; reused; freed |
|---|---|---|---|---|---|---|---|
| Calm | 8 | 9 | 0 | 0 | 0 | 0 | 6; 0; 0 |
| Hot | 5 | 35 | 0 | 3 | 2 | 7 | 3; 4; 0 |
| Wave | 7 | 52 | 202 | 6 | 2 | 3 | 3; 12; 0 |
| Cleanup | 113 | 382 | 0 | 158 | 289 | 3,313 | 2; 88; 0 |

Nearly all freeing falls in the cleanup, and hardly any of it is due to the removals. The cleanup is simply when the young store first has enough runs to merge.
The spool wrote nothing, and checkpoints have no files of their own. A table from a flush or a copy is synced twice, and one from a merge once.

## Options

| Option | Verdict |
|---|---|
| One bulk request at a time, over the whole disk | A sync's p99 was 3.0 ms, but half of the work was put off, and a wave starved. |
| The idle class of I/O | 9.2 ms, with 78% of the work done. |
| One preallocated file with an allocator of our own | 4.4 ms, which is no better than reused files. |
| Reuse the largest spare, and cut it to size | A prototype cut a commit's p99 by 34 to 40%. Cutting still freed 0.15 to 0.2 bytes for each one written. |
| Hold a table in memory until its size is known | Not built. Two dozen writers could hold 32 MiB each, and would then write in bursts. |
| Pad a table to the size of its spare | Not built. The padding would keep deleted data for as long as the table lives. |
| Forecast each table's size, and take the largest spare that it is sure to fill | Built first. Spares then only grow, so the large ones piled up: see below. |
| **Forecast its size, and take the nearest spare** | Built. |

## The choice

A `FileSystem` under RocksDB renames a deleted table to a spare. A job's output is forecast from its input, by the ratio of the last few jobs of its kind on its table.
Spares that nobody wants are freed in steps as before, but only when they are ten minutes old, or exceed the reserve, or the log is quiet. So a storm need free nothing but the ends of a few tables.

Overwrites of 64 full groups ran on a crowded machine, once for each policy. Spares were kept for ten minutes, as beside a busy log.

| Policy | Written, GiB | Spares taken, GiB | Cut off spares, MiB | Spares that waited, in MB every 15 s |
|---|---|---|---|---|
| The largest that is filled | 4.0 | 2.8 | 7 | 23, 180, 213, 274, 275, 602, 646, 669 |
| **The nearest** | 3.3 | 2.8 | 30 | 5, 37, 0, 0, 240, 107, 25, 260 |

The first looked better, but it only put the freeing off: a table that recurs at one size never took a spare of its own kind. The second frees 0.009 bytes for each one written, and its spares keep running out.

Freeing and writing share one token bucket of 128 MB/s, which the governor scales. A freed byte counts as four. Flushes and incoming copies are charged and never wait.
Freeing waits, and so does a merge with little debt, for 8 ms a request at most. The bucket's own gain has not been measured.

Tables are no longer held open a second time, which the old way of freeing them slowly needed.

## The storm afterwards

Three storms ran on a quiet machine, with the first policy. The stressed node's p99 was 4.3 to 4.4 ms in the calm, 5.3 to 6.1 beside the hot groups and 6.0 to 6.1 in the wave. **The cleanup still missed,** at 10.9, 11.3 and 43 ms.
The disk discarded about 1 MB/s in the two windows before it, and 4.7 to 7.5 in it, where 0.3.1 had discarded 20 on another day.

That is two or three files of the log. The log kept only ten spares, and a checkpoint frees eight at once, as late as the next flush. So on a disk of 32 GiB or more it now keeps 32.
This cause was read from the code. [Later runs](investigations/cleanup-window.md) showed that frees do not cause the miss.

## What had to stay true

- A file with a second name, in somebody's copy of the directory, is never overwritten or shrunk.
- A removed replica counts as lingering until every spare that could hold it is gone.
- Spares count as free, take at most half of the ample room, and go at once when that ends.
- A power cut shows no old bytes. `tests/power_cuts.rs` cuts the power of an ext4 image while tables overwrite spares, and once fills it.
