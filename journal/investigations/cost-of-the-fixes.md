# What the fixes of 0.3.1 cost the storm

`quillmark bench storm --short --scale 1` ran with release builds of 0.3.0 (b7620627) and of 1925a8c0 by turns, three times each, on one
virtual machine with 32 cores that ran nothing else. `taskset` gave it 16. The figures are the quiet p99 on the stressed node, in ms.

| Cores | Build | Calm | Hot | Wave | Cleanup | Worst second | The limit | CPU µs a write | Hot writes/s |
|---|---|---|---|---|---|---|---|---|---|
| 32 | 0.3.0 | 4.7 | **26.1** | **28.9** | **26.9** | 56.8 | 4.3 | 294 | 13,100 |
| 32 | 0.3.0 | 5.1 | 5.9 | 6.7 | **13.2** | 58.4 | 2.9 | 290 | 73,800 |
| 32 | 0.3.0 | 4.4 | 6.0 | 8.6 | **340** | 483 | 2.9 | 288 | 42,000 |
| 32 | 1925a8c0 | 4.1 | 6.1 | 6.7 | **11.7** | 63.0 | 2.6 | 282 | 70,500 |
| 32 | 1925a8c0 | 4.4 | 5.8 | 6.2 | **12.3** | 15.5 | 3.1 | 289 | 68,600 |
| 32 | 1925a8c0 | 4.2 | 6.0 | 6.3 | 9.2 | 26.1 | 3.1 | 290 | 91,600 |
| 16 | 0.3.0 | 3.8 | 8.7 | 8.6 | 7.8 | 12.3 | 2.6 | 269 | 47,400 |
| 16 | 0.3.0 | 5.7 | 9.3 | 8.8 | 9.9 | 13.2 | 2.7 | 284 | 28,000 |
| 16 | 0.3.0 | 4.7 | 9.2 | 7.9 | 8.6 | 13.2 | 2.7 | 282 | 31,200 |
| 16 | 1925a8c0 | 5.2 | 8.2 | 8.7 | 8.2 | 13.8 | 2.7 | 288 | 28,500 |
| 16 | 1925a8c0 | 5.1 | 8.6 | 8.8 | 8.1 | 10.1 | 2.9 | 285 | 38,700 |
| 16 | 1925a8c0 | 5.6 | 9.0 | 9.0 | 8.8 | 11.8 | 2.7 | 284 | 35,700 |

No cost shows beyond the spread of the runs. The promise held in three runs of six with 0.3.0, and in four with the fixes.

Both builds miss in the cleanup on 32 cores, and never on 16. In the first run the load generator itself was
8.6 ms late at p99, against 0.2 in the others on 32 cores, so its host was probably crowded.

## A trace of the slow moments

Three more storms ran on 32 cores with 68da49f6, in the `quick` profile. Beside them a script sampled the nodes' threads and files, the disk's counters and stolen CPU time,
and matched those with each tenth of a second in which quiet writes took over 10 ms.

| Calm | Hot | Wave | Cleanup | The limit | The host withheld, s |
|---|---|---|---|---|---|
| 4.6 | 6.2 | 6.7 | 6.9 | 3.2 | 1.9 |
| 4.6 | 6.5 | 6.7 | 7.5 | 2.8 | 1.7 |
| 6.5 | 7.5 | 8.0 | 7.2 | 6.8 | 87.7 |

No window missed, so **the windows of 20 ms and more are still not explained.** The smaller stalls were of two kinds.

- **On all nodes at once,** up to 17 ms. In the three worst tenths a write buffer was being flushed, beside the wave's snapshots or the cleanup's discards, and the logs' threads waited for the disk.
  That finished 182 to 230 flushes of its cache, where 350 to 400 were usual. Each node paces only its own bulk writes, and here five share one disk. Pacing them further would be tuning.
- **Not in the groups that the stressed node led,** up to 24 ms. One came 4.3 or 4.4 s into the hot window in two of the runs, with nothing unusual in the samples. Its cause was not found.

The guess that [erasure](../bugs/357-removed-bytes-stay.md) would show in the cleanup was wrong. A busy node puts it off for ten minutes, so a short storm does not time it.

## Instructions

`scripts/count-instructions` gave 117,202 for a posting on b7620627, and 119,673 on 68da49f6, with the same flags.
