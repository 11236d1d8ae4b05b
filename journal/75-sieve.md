# The sieve: filters in memory, and what they tell about dead data

**Status:** in use. The store alone has been run with a full node's keys. No whole node has, and nothing with its 470 GiB.

**Problem.** [The last entry on full groups](63-full-groups-on-rocksdb.md#not-done) left four costs.
A posting seeks a missing key in about 25 runs, whose filters of 16 bits had made 0.5 to 1.4% of postings read. With little memory, balances were evicted.
A queue above a large run got slower with every job. And the planner could not see that a small value had replaced a large one.

All runs are single ones, at the lowest priority on a machine with a load of 25 to 95 on 32 cores. Trust the counts, and not the times. [The windows](data/full-keys-store.csv) are in a data file.

## A missing key

| Option | Verdict |
|---|---|
| One filter for each copy, over all its runs | Not built. It is one probe, but must be stored, or rebuilt from 470 GiB at a start. A key that exists still needs the runs' filters, so they would be paid for twice. |
| Ribbon filters of 20 bits in every run | An earlier trial: 0.12% of lookups read. The bottom run takes most of the memory, and makes no more mistakes than the smallest. |
| **Each file's own filter, held by us, and as strong as its run is small** | Built. No format changes, and old files work as they are. |

A run with a share *s* of the keys gets a ribbon filter that is wrong for *s*/4096 of missing keys, or up to *s*/256 if memory is short. Runs so small that it hardly matters get Bloom filters of 28 bits.
The key is hashed once, and the searches of all runs go in step. RocksDB is called only on a match, and is told the verdicts, so it loads no filter again.

| The store alone: 240,000 groups, 48 million balances, tiny values | Keys | Postings that read, once warm | In the first three 20 s |
|---|---|---|---|
| 16 GiB, while 160 million postings aged it, at 150,000 a second | 1.97 to 2.13 billion | 0.039 to 0.053% | |
| The same store from a start, at 20,000 a second | 2.13 billion | 0.036 to 0.065%, from 60 s | 44%, 11%, 3% |
| What a node of 8 GiB gives it, freshly filled | 2.16 billion | 0.040 to 0.046%, from 40 s | 69%, 7%, 0.04% |
| The aged store, whose filters were made for 16 GiB, given 8. Balances still had a fixed third. | 2.13 billion | **22%** | |

So a node that is given less memory than it had reads more until its runs have been rewritten.
Three real nodes with 1,000 such groups made 0.002 reads for each posting, on all three replicas together, from the first 15 s on.

*By itself,* holding the filters took a missing key from 47, 50 and 53 µs to 5.7, 6.4 and 6.6, in turns in one process, on the aged store. That is two lookups, among entries and among numbers.
RocksDB's figure is rough: many of its lookups gave up on a filter that was not cached. Ours is still far from the roofline of one overlapped wait for memory. Over half of it is in finding each run's file and part.
The strengths were not run by themselves: they account for the fall in reads, and holding the filters does not.

## Memory

Balances had a fixed third of the cache. Now they take what they need, about 25 bytes each, up to five eighths. Filters come next, and blocks get the rest.
With 128 MiB and 600,000 balances, reads for each posting fell from 0.048 to 0.000, and postings that read from 3.3% to none. That pair differs by [the two choices of set](69-whole-drafts.md) too, which alone would probably have done it.

The node's other shares are unchanged. They are bounds for the worst clients, and [must hold all at once](bugs/118-every-share-at-once.md), so a node of 1 GiB still gives its store about a third.

One thread took 108 s to load 48 million balances, so four do it now. Filters take 11 s.

## Dead bytes

Each new file carries 32 of its keys, drawn by the size of their records. One that a newer file's filter knows is dead. All runs are merged once a fifth of their bytes are.
The ledger knows each replaced value's size exactly, but that would have to be passed through every write, kept for each run, and stored. Old files have no sample, and go by the old rules.
Any write is now flushed within two minutes, since only a flush shows what it has replaced.

952 full groups were overwritten at random, 5.7 million times. The files took 1.24 to 1.50 times their keys and values, and 1.36 on average. A fresh store takes 1.10.
An overwrite cost 1,558 bytes written and 14 µs in the background. Eight removed groups were gone after the second merge into the bottom, with no purge.
`du` shows more than the files while a step is under way: once 33 GiB, for 26 when it had stopped.

**A blind overwrite still reads.** Its 2.6 reads are 0.85 on each replica, which is one block unless that is cached. The sums need the old value, so that is the floor.

## The planner at full size

A model in the planner's tests turns 2,000 to 6,500 flushes over ten times, with merges at 6.8 times the rate of flushes. That gear is worked out from the pace, and was not measured.

| Each row adds to the one above | Least free levels | Rewrites of a byte | Most space, for each live byte |
|---|---|---|---|
| As it was | **−23** to 42 | 5.2 to 13.3 | 1.56 to 1.63 |
| Merge at a quarter dead | **−12** to 44 | 6.1 to 7.5 | 1.37 to 1.44 |
| Leave newcomers out | 27 to 45 | 6.1 to 6.8 | 1.35 to 1.39 |
| A tall stack closes cheap gaps, and does so before a long merge | 43 to 59 | 6.1 to 6.8 | 1.35 to 1.38 |
| **Merge at a fifth dead** | 42 to 56 | 7.0 to 7.5 | 1.26 to 1.29 |

**It found a livelock that no real run was long enough for.** Before a merge into the bottom, the small runs were made one. By then more had been flushed, so that began again, until the levels ran out.
A real node would have hurried its merges, and slowed or refused writes meanwhile. Flushes stop at 12 free levels.

With a gear of 4, as under a lasting flood, space reaches 1.53 to 1.61 and free levels fall to 10. The model leaves out the haste that debt brings.

## Queues

- **A scan remembers a stretch of 64 deletions or more,** and later ones leap over it. A put splits it. Over 5,000 jobs, taking one passed 2,499 deletions on average, and now passes under 64, wherever they lie.
- **A file that is a third deletions, most of which hide nothing, is rewritten without those.** That bounds the first scan after a start, at a third of a file for each run. Of 100,000, six stayed, for the filters' mistakes.
  This had been turned down, since one bad bit in a filter would bring a value back. So each part of a filter is checked against its checksum before it is believed.

Taking the queue's range to the bottom was the other way. It needs every level, and a full node's long merges hold theirs for hours.

## Wrong guesses

- That filters would be the slow part of a start. Balances took ten times as long.
- That growing a shard of balances by a third was harmless. Moved set by set, they crowded the last of the new sets, and a test found the losses.
