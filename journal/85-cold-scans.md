# Cold scans, and filters that name accounts

**Status:** in use, and now [for history too](125-history-on-disk.md).

## The problem

`storm-full` at a quarter of its size had a p99 of 23 ms in the wave and 164 in the cleanup, and refused writes. Purges and moves were suspected. A run that sampled the disk and every node's stages showed otherwise.
The first window to go wrong was the one that adds 1,000 cold scans a second. They raised the disk's reads from 137 to 374 MB/s, and the p99 of a sync from 2.2 to 5.0 ms.
In the wave the apply pools took 4.2 cores, and on one node every task waited over 10 ms. Removals took no measurable CPU at all.

- **A scan read a block of every run,** among entries and again among numbers, on two copies. Filters spoke only of whole keys.
- **A thread of the apply pool took up to eight groups at once,** and no second thread was woken for fewer. That suited the days when every posting went there. Now only work that waits for the disk does, so scans ran one after another, and each held up its group's writes.

## Options

| Option | Verdict |
|---|---|
| RocksDB's prefix filter, by account | Not built. A file has one kind of prefix, and scans that go round a bad block need the copy's. |
| A second filter for each file | Not built. It would need its own storing, loading and share of memory. |
| **The account as one more key of the file's own filter** | Built. A property marks such files, so older ones are simply read. |
| Skipping files within RocksDB's usual iterator | Not built. Going backwards it would step through every skipped file of a level. The iterator is made of the wanted levels alone. |
| Reading the remaining blocks at once | Not built. It would shorten a scan, but give the disk no less to do. |

Nearly every run of numbers has a busy account's balance, so naming accounts would not have helped there. A balance therefore does not count, and the scan looks it up in memory. An account with no other number costs that table no read and no memory.
Among entries, a full node's filters gain an estimated 14% more keys.

A scan now trusts what a lookup does. So the careful retry that follows a disagreement between copies still reads every run, and so do proofs and snapshots.

## What it gains

One run each on a quiet machine of 32 cores, with 1,000 groups and a wave of 500. Cells are the stressed node's quiet p99 in ms. The later runs had shorter windows, and no restart of that node.

| | Calm | Reads | Hot | Wave | Cleanup | Served in the wave | Hot writes/s in it | Cores of the apply pools |
|---|---|---|---|---|---|---|---|---|
| Before | 5.1 | 10.8 | 8.6 | inf | 15.0 | 96.04% | 17,000 | 4.2 |
| Filters, and batches of one | 5.1 | 6.5 | 10.0 | 12.0 | 10.6 | 100% | 34,000 | 2.1 |
| The same, with history | 7.2 | 10.0 | 9.2 | 12.4 | 16.9 | 100% | 21,000 | 2.1 |

The two changes were not timed apart. The fall in CPU and in reads is the filters' alone: a scan now makes about five reads on each copy, where the bytes had implied ten.

## What the rest is not

With history, merges and the freeing of files were each held back in turns of 2 s, after the wave. Quiet p99 was 13.2 ms with both running, 16.1 without freeing, 12.8 without merges, and 11.3 without either.
So by [the rule for segments](76-rocksdb-or-segments.md#the-rule), a store without merges would not have met the target in that run.

A program that imitates four nodes' traffic gave these p99s for a write and its sync, in three runs.

| Beside the logs | ms |
|---|---|
| Nothing | 0.8, 0.8, 0.8 |
| Any one of: 11,000 random reads/s; reading 200 MB/s; writing 256 MB/s; freeing 160 MB/s; bursts of 12 MB, as arriving copies make | 0.9 to 1.3 |
| The first three together | 1.7, 1.5, 1.9 |
| The same, overwriting in place of new files | 1.7, 1.8, 1.3 |
| The first four together | 2.2, 3.5, 5.6 |
| The same in requests of 32 KiB, in place of 128 | 4.6, 5.9, 5.1 |
| The same in requests of 512 KiB | 3.6, 3.8, 3.9 |

So the size of requests stays, and arriving copies need no pacing. Reusing files might gain up to 2 ms on a shared disk, but holding back the freeing in real nodes gained nothing.

## What is left

History's files have no such filter, so a cold `Statement` still reads every run of that table.

With history, [the second poller](89-second-poller.md) and all of its windows, one more run served every quiet write. It had 5.5 ms in the calm, 8.0 beside the scans, 13.6 beside hot groups, 12.3 in the wave and 12.7 in the cleanup.
The p99 of a sync was 7 to 8 ms in those three, with the shared disk reading and writing 300 to 400 MB/s each. So that disk is now the limit, and holding merges back should be tried again.
