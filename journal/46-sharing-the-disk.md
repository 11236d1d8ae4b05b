# During a wave, merges wait for moves

**Status:** in use (6b76cd9). It shortened the wave's tail on full groups. Its smaller steps were removed again in 0b781c1. [The benchmarks](investigations/results-on-one-machine.md#full-groups) have the present figures.

## The problem

`storm-full` missed 10 ms in its wave, and nearly all of the wait was the log's sync. [No single request was large any more](43-disk-requests.md), so the cause had to be their sum.
A trace of the block layer showed the disk busy for 87% of the time. It serves one queue, and a sync passes through that three times: for its data, its inode and the flush.

| Who used the disk in the wave, over four nodes | MB/s |
|---|---|
| Snapshots, read and written | 315 |
| Freeing deleted tables, which costs this disk four fifths as much as writing them | 210 |
| Compaction, read and written | 176 |
| The log | 74 |
| Flushes | 31 |

Only the last two must happen at once. Moves have 45 s, and merging and freeing can wait for longer than that.

## Options

One run switched among these every two seconds, through two waves and two returns under the hot load. Builds ran on the machine's other six cores, so all values are high.
Each has 19 or 20 samples, and each was affected by the one before it. [The data file](data/sharing-the-disk.csv) has them all.

| For two seconds | Median of the quiet p99s, ms |
|---|---|
| No change | 19.7 |
| Merges at 3% of their pace | 16.9 |
| Nothing is freed | 16.3 |
| Background threads in the kernel's idle I/O class | 15.2 |
| Hot groups at 30% | 15.0 |
| Merges at 3%, and nothing is freed | 14.6 |

No one of them is the cause, and each is worth about a fifth. The idle class is tempting, since it gives up no work. But `mq-deadline` holds such a request for up to
10 s while any other is in flight, and on a slow disk the log always has one in flight. It was not kept.

## The choice

- While moves are being held back, merges get a twentieth of their pace and freeing a quarter. Once a table has seven runs more than usual, its merges get 42% again.
- Hot groups get more than 55% of their bandwidth only while p99 is near what it was [before any group was hot](20-governor.md).
- The least pace of moves fell from 35% to 30%.
- A table of a few gigabytes is merged in steps of 768 MiB, in place of up to half of the disk's reserve. RocksDB keeps every file that was live when a step began, and slow steps had kept gigabytes.
  This part was [taken back](#a-storm-of-splits).

| Single runs on a slow host, cut 40 s after the wave | Hot | Wave | Cleanup | Each hot group in the wave, writes/s | Disk, GB |
|---|---|---|---|---|---|
| Only merges wait | 13.1 | 15.9 | 13.7 | 8,560 | 53.7 |
| Freeing waits too, hot groups are judged more strictly, and steps are 512 MiB | 10.2 | 12.9 | 11.8 | 5,310 | 43.6 |

The price is paid by hot groups on a slow disk, and by compaction. With steps of 512 MiB it read 15% more during the fill, because every step overshoots, so they were made half as large again.

## A storm of splits

**The independent check then found a node that died of compaction.** It had been refilled on a disk of 8 GiB, and had 43 thin runs, 40 MB in all, above a bottom of 3 GB. Short of room, it chose to merge
them all at once. Each thin file covered much of the bottom, so each was split, mostly down to single keys: 11,000 files, while flushes waited. It ran out of descriptors, and had to be rebuilt from an empty directory.
Nothing was lost. Splitting is older than this decision, but merges that wait let runs pile up more often.

Three rules now prevent it (7fbf38e). Small runs are merged with each other before they go to the bottom. A merge takes at most twelve runs. And a file is split only for what splitting can shed,
since even one key covers a whole file of each run beneath it.

That last flaw also made the smaller steps unsafe, because flushes still wrote large files: a few of those were already too much for one step. In the soak a node stood still for 23 s, and this is the suspect,
though it was not shown. So the smaller steps went too (0b781c1). `storm-full` was measured with them, and without them it will again take more than its 50 GB.

The new choice of merges then failed a test, and showed an older fault. A merge that met a damaged file retried it for ever, and the runs above could wait for that merge until flushes stopped. It now ends (4b64aae).

## Wrong guesses

- I expected the waiting of merges to be enough. With hot groups at their full rate, a node with 1 GiB flushes every three seconds, so the seven runs were used up in half of the wave.
- An [earlier trial](20-governor.md) had cleared the hot groups of blame, on one run. They were a part of it.
- In the switching run one node stalled for 5.9 s, and 54,000 quiet writes were missed. That build let merges be starved whatever their debt, which I took for the cause. It may as well have been a storm of splits.

## What is left

Reusing the space of deleted tables would end the freeing, which is about a third of the disk's work under a steady hot load. RocksDB truncates every file that it creates, so that needs a file system of our own beneath it, in C++.
