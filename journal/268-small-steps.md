# A young table is merged in small steps

**Status:** not in use. The bytes below are counted. [Entry 410](410-fewer-bytes-in-a-storm.md) has the timings, in which [the slow spells](266-slow-spells.md) came no later. It adopted the sixfold growth instead.

## The problem

The storm misses when its disk has taken many new blocks. So we counted the most that each node's directory ever held, spares included, which is about the number of distinct blocks that it touched.

## How it was counted

This is the storm at a sixteenth of its size, in memory: 25,000 groups on five nodes, 2,083 quiet and 8,000 hot writes a second, and a cleanup of 25 s. The write buffer, the checkpoints, the files and the paces were shrunk alike.
Syncs took 4 ms and the log's pages had 1 KiB, so that padding shrank too. The governor was held off. Temporary switches chose the variants, and the small files and steps had fixed sizes, those of a table of up to 2 GiB.
The machine was crowded. Only runs that served at least 95% of the hot writes are given, in MB over all nodes. Every answer was right.

| Variant | Most in the state stores | Most in the logs | Flushes of entries | Bytes of flushes | Bytes of merges and purges |
|---|---|---|---|---|---|
| As it was, three runs | 817, 819, 819 | 153, 149, 151 | 75, 77, 77 | 620, 625, 623 | 313, 435, 432 |
| **Files of 4 MiB, and steps of 256** | **704** | 149 | 76 | 631 | 468 |
| [Checkpoints before flushes](269-checkpoints-share-flushes.md) | 857 | **136** | 66 | 611 | 436 |
| [Weak compression kept](270-bytes-of-a-posting.md), and outcomes merged at three runs | 867 | 151 | 75 | 617 | 389 |
| Better forecasts | 811 | 147 | 77 | 619 | 430 |
| Better forecasts, and busy accounts' pages in files of their own | 861 | 151 | 75 | 622 | 406 |
| Better forecasts, and the most recently written spare first | 872 | 149 | 72 | 604 | 332 |
| All runs merged at sixfold growth | 890 | 153 | 73 | 628 | 275 |
| That, and all that was adopted but the small steps, two runs | 851, 861 | 130, 130 | 71, 67 | 619, 604 | 437, 338 |
| All that was adopted, but with files of 32 MiB and steps of 512 | 757 | 130 | 68 | 612 | 527 |
| **All that was adopted,** two runs | **699, 701** | **138, 134** | 69, 71 | 629, 626 | 405, 506 |

The merges' column is noisy. A run ends with some under way, and a purge may hold one up for half of the cleanup.

## What it showed

**Merges' bytes hardly count, since they overwrite spares. The size of a step does.** A step keeps its inputs until it ends, and it could take 4 GiB, which is a whole young table. So a node briefly held its largest table twice.
Flushes and incoming copies wrote 657 MB, and the stores came to 818. With small steps they come to 700. With the log, that is **836 MB in place of 969, or 14% less.** The stores are now within 7% of what flushes and copies wrote, so little more can come from merges.

Most variants with large steps left the stores' peak 4 to 9% higher than before. That was not traced. It probably depends on which merge is under way at the end.

## The choice

A table's files have 4 MiB until it has 2 GiB, and then double with it, up to the 32 MiB that they had. With 20,000 descriptors the doubling begins at 1.2 GiB, and with fewer sooner.
A step takes an eighth of its table, but at least 64 files, and at most the 128 that it did. So nothing changes for a table of 32 GiB or more, or on a disk of under 10 GB.

**It costs five times as many files in a young store,** each with its syncs and its descriptor, and they may disturb the log's syncs. Flushes wrote 1% more, and merges about 8% more, since each step overshoots. A lookup passes no more runs: 4.2 to 4.6 in place of 4.8 to 5.1.

**Forecasts were mended too** ([bug 772](bugs/772-merges-take-no-spares-after-a-purge.md)). By itself that gained 1%, in one run, which is within the noise.

## Tried, and left

| Option | Why not |
|---|---|
| Move a hot group's files down without rewriting them | **A wrong guess.** Keys are in no order, as UUIDs are, so entries and preimages are not appended. Only pages are, which is an estimated tenth of a flush. RocksDB also refuses such a move while a compaction filter is set. |
| Give those pages files of their own, which RocksDB should place beneath the newer runs | Built, and no run became smaller. The cause was not found. |
| Merge all runs at sixfold growth in place of fourfold | The planner's model rewrites a byte 1.36 times in place of 1.56 over 25 to 110 flushes, with 4% more runs. But the peak did not fall. |
| Overwrite the most recently written spare first | Of the bytes reused, 13% had been written in the last 10 s, against 10 to 17% without it. Spares keep running out, so there is seldom a choice. |
| Merge outcomes only at three runs | It halved their merges, 13 MB in place of 25 to 27. But that saves no distinct block, and a lookup of an intent passes 2.3 runs in place of 1.8. |
