# Why the storm's cleanup window misses

With [table reuse](../180-table-reuse.md), the storm kept its promise in every window but the last. We suspected the freeing of blocks, which that window seemed to have more of. **That guess was wrong.**
The virtual disk slows down by itself after about 18 GB of sustained writing, and the storm reaches that amount during its cleanup. The miss is explained, but it is not cured.

All runs were `quillmark bench storm --short --scale 1`, with thin link-time optimisation, on an idle virtual machine with 32 EPYC cores. Its five nodes share one disk. A script read `/sys/block/vda/stat` every 20 ms.

## Removing one suspect at a time

The build was b1c8ef72, with two temporary switches. Each row is one run, and every answer was right. The four windows give the stressed node's p99 in milliseconds.

| Variant | Calm | Hot | Wave | Cleanup | Discards in cleanup, MB/s | Limit's p99 | Most stolen, % |
|---|---|---|---|---|---|---|---|
| As it is | 5.1 | 6.7 | 6.8 | **10.6** | 2.0 | 3.0 | 0.1 |
| | 5.3 | 6.5 | 7.7 | 8.4 | 1.4 | 2.9 | 0.9 |
| | 5.1 | 6.2 | 7.3 | 7.0 | 3.0 | 2.8 | 0.1 |
| | 5.1 | 7.0 | 6.5 | 6.3 | 3.1 | 2.7 | 0.0 |
| Under `strace` | 5.2 | 6.7 | 6.8 | **10.4** | 1.9 | 3.1 | 0.1 |
| Old tables are kept, so nothing is freed or reused | 5.4 | 6.5 | 7.6 | **12.4** | 0 | 2.8 | 0.2 |
| | 5.2 | 6.8 | 7.2 | **14.1** | 0 | 2.9 | 0.1 |
| Merges wait until the debt is 9 | 5.0 | 5.9 | 7.0 | 6.7 | 0 | 2.9 | 0.3 |
| | 5.0 | 6.0 | 6.8 | 6.5 | 0 | 2.7 | 0.0 |
| No wave, and the hot load throughout | 5.1 | 6.8 | 6.2 | 7.0 | 0.8 | 3.0 | 0.2 |
| | 4.8 | 8.2 | 6.1 | 6.4 | 0.5 | 2.8 | 0.0 |
| 50,000 hot writes a second in all | 5.4 | 6.1 | 7.4 | 6.5 | 1.2 | 2.7 | 1.2 |
| `--data /dev/shm` | 4.4 | 6.0 | 5.1 | 5.1 | 0 | 2.0 | 0.7 |

Frees are not the cause. The runs without any were the worst, and in other runs the seconds with 12 to 17 MB of discards had a p99 of 6 to 7 ms.

The variants that passed seem to accuse merges or the wave. But each of them also writes less, and ended at about 16 to 19 GB, counted from the start of the preload. The four misses began at 16.9, 18.2, 18.3 and 18.8 GB.

## What the disk did in a miss

This is the second run that freed nothing.

| Second of the run | 27 | 28 | 29 | 30 | 31 | 32 | 33 | 34 | 35 | 36 | 37 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Stressed p99, ms | 7 | 6 | 6 | 13 | 12 | 13 | 12 | 22 | 49 | 22 | 6 |
| Written, MB/s | 680 | 530 | 600 | 360 | 290 | 270 | 280 | 270 | 230 | 200 | 170 |

The latency is good while the disk takes most, and bad while it takes least. In the worst tenths of a second a write request took 0.7 to 1.8 ms in place of 0.3. Nothing was stolen, and about 70% of the cores were idle.
The whole delay was in the log's stage. All four misses have this shape, and last 4 to 7 seconds.

The trace shows nothing that is peculiar to those seconds. Flushes sync their directory up to 32 times a second, and merges sync up to 13 tables a second, in good seconds too. The log freed no file.
What is still freed is the ends of reused tables, and the `INCOMING` files of flushes and snapshots.

## The disk alone does the same

On a second such machine, with no Quillmark running, one process wrote a new file at 450 MB/s, in direct requests of 128 KiB. Another overwrote one page and synced it, again and again.

| Written so far, GB | 0 to 18 | 18 to 24 | 24 to 32 |
|---|---|---|---|
| Seconds | 40 | 14 | 16 |
| The sync's p99 in each two seconds, ms | 0.4 to 0.8, and once 5.7 | **4.6 to 6.7** | 0.4 to 0.7 |
| Written, MB/s | 456 | 330 to 420 | 456, after catching up |

So the slow spell needs no merge, wave, read or discard. Reading the oldest blocks at 100 MB/s in the last 12 seconds did no harm either. This test ran once.
It looks like a write-back cache in the host that throttles its writer when it is full. We cannot see the host, so that is an inference. The amount is not exact: one storm passed 20 GB with no spell.

Version 0.3.1 [meets the same spell](first-comparison-with-0.3.1.md), and did so at 18.5 GB. A storm of 37e7df90 with `--duration 70s` met it from second 29 to 55, and was then under 9 ms for 16 seconds, before it rose again.
In that spell one disk request took over 70 ms, and that second's p99 was 152 ms. The window's p99 was 12.4 ms, with a limit of 2.8 and 0.1% stolen.

## What would help

- **Write fewer bytes.** About 9 GB are written before the hot window begins, and then 350 to 500 MB/s. Even the calm writes 135 to 200 MB/s, for 33,000 small writes a second.
- **Give way sooner when syncs slow down.** In a spell the nodes still write 150 to 390 MB/s. It was not tried whether the promise would hold if they wrote less.
- **Give each node its own disk,** as a real cluster does. A quorum could then hide one slow disk.

Holding merges back passed twice, but it only puts their bytes off until after a short run has ended. It was not adopted. Nor should the benchmark rest after its preload to get a pass, since a longer storm would still miss.
