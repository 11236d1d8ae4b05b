# Stalls that I had blamed on the machine

**Status:** found on version 0.1. The causes were the table of file descriptors, reading ahead, and huge pages. RocksDB's memtable has since been [replaced](../07-state-store.md).

**Problem.** `storm` met its p99 and missed p99.9, and `kill` missed while a node started. I had put both down to the shared
virtual disk. Averages and profiles could say no more, since a stall of 30 ms once a minute is in neither.

So I logged every wait of over 8 ms with its node, stage and time, and set that beside `perf trace --duration`, a trace of the
block layer, and gaps in each core's timer samples. A stall of *one* node's syncs cannot be the disk's fault. There were many.

All figures are single runs on a 32-core Xeon, in ms.

## The table of file descriptors

One `openat` in a log's thread took 32 to 92 ms, on each node once, and it always returned 64. Linux doubles a process's table of
descriptors when it is full, and in a process with threads it then waits for every core to pass through the scheduler. Whoever opens
anything meanwhile waits too. It recurs at 128, 256 and so on as tables pile up. The store now grows the table once, at the start (346b439).

## Reading ahead

A starting node reads its newest log files afresh from the disk. The kernel was set to read 8 MiB ahead, and every neighbour's sync
queued behind those requests. Log files are now read 128 KiB at a time (346b439).

| `kill`: other nodes' groups, p99 | While the node starts |
|---|---|
| Before | 14.6 |
| With the table grown | 15.5, 11.8 |
| **And no reading ahead** | 6.9 |

## Huge pages that come and go

Writes to the memtable stalled for 5 to 19 ms, often all sixteen apply threads at once. A freed memtable went back to the system, and the
next one was faulted in again, a huge page at a time. On this virtual machine that seems to take 5 ms, and the other writers wait for it.

| The allocator | `storm`: writes over 4 ms | Its cleanup: p99, p99.9, worst second | `peak` p99 | `cold`: most GiB, of 2 allowed |
|---|---|---|---|---|
| Eight arenas (04462ef) | 2,049 (at 21 MB/s) | 6.1, 9.5, 14 | 6.7, 6.1 | |
| One arena | | 5.1, 9.0, 6.7 (short) | 10.1, 11.7 | 1.5 |
| One arena that keeps everything for 10 minutes | | 5.9, 9.1, 20; 4.9, 10.4, 39 | 8.5 | **killed** |
| jemalloc's huge-page allocator, freeing only whole pages | | 4.9, 8.2, 29 | | **killed** |
| The same, freeing parts too | | | 10.0 | 1.75 |
| An arena for blocks from 256 KiB | 1,017 | 5.3, 8.8, 20 | | |
| And everything kept for 10 minutes | 318 | 5.2, 7.3, 7.1 | | |
| Or only those blocks (7abba94) | 697 | 5.1, 7.9, 9.5 | | 1.8 |
| **Blocks from 1 MiB, for 2 minutes** (af761bf) | | See [the results](../data/version-0.1.csv) | | 1.6 |

The first four alternatives are settings of `MALLOC_CONF`, and needed no commit. Keeping everything is the fastest and cannot be had:
freed memory is too scattered to be used again. The last row also stops the checkpointer from holding large entries for a whole interval.

## A failover's burst

`cut-off` refused three to six writes, all to its busiest groups. Half a second of requests comes back at once when a leader is found
silent, which is 3,300, and busy groups were refused from 2,688. A node now has room for 8,192 requests, up from 4,096, and under lasting
delay shrinks that to the same 448 as before (b8879b5). The price is a longer queue in the first moments of an overload.
The hot groups' pool shrinks by the same factor, so its least size fell from 32 to 16 KiB, which was not measured by itself.

## What is the machine's

About every three seconds some core's timer samples have a gap of 10 to 16 ms, at any instruction at all: the host has taken the core
away. One such gap in a leader's gateway or applier can put that second's p99 over 10 ms. There are also stalls of all five nodes' syncs together.

## Wrong guesses

- **Discards.** With deleted tables never freed, `storm` gave 4.9, 8.2 and 18 in cleanup, which is no better.
- **A slower pace for hot groups.** At 21 MB/s in place of 23 it gave 5.8, 9.3 and 23, for 9% less of their throughput.
- **That `peak` had become slower.** One binary gave over 1% missed just after `move-off`, at 263 µs of CPU a write, and 6.1 at 199 µs a few
  minutes later. The machine is slower for a while after so much writing, and `peak` leaves it few idle cores.
- **That direct I/O would shorten the log's syncs.** In a bare loop on a busy disk the median was 0.20 to 0.24 ms with it or without. A sync here
  is three requests in a row, for the data, the inode and a flush.
- **That compaction should have the idle class of I/O.** Switching every 2 s within one run, the median p99 was 5.7 with it and 6.0 without in `storm`, and
  6.3 and 7.0 in `move-off`. But that `storm` had stalls of 200 ms and missed 5,333 writes, which none of the next four did.
- **That the moves had become slower** since 04462ef. Alternating, `move-off` gave 7.5 and 19 there, and 9.2 and 27 at af761bf. Three of the four stalled
  just after the disk had passed 700 MB/s. The fourth, at 04462ef, had 84 needless elections, which seem to have begun while the groups were filled.
