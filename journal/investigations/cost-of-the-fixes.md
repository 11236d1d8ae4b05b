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

## With the later fixes

Release builds of 0.3.0 and of 8e59f5f6 took three rounds each, by turns, on such a machine. A round was the storm on 32 cores, the storm
on 16, and `quillmark bench payments --scale 1` on 32. No run was left out, and no answer was wrong. Fixes after 8e59f5f6 were not timed.
[storm-0.3.1.csv](../data/storm-0.3.1.csv) has more of each storm.

| Cores | Build | Calm | Hot | Wave | Cleanup | Worst second | The limit | CPU µs a write | Hot writes/s | Removals, s |
|---|---|---|---|---|---|---|---|---|---|---|
| 32 | 0.3.0 | 8.45 | 9.22 | **26.11** | 9.60 | 50.69 | 4.42 | 294 | 12,100 | 7.6 |
| 32 | 0.3.0 | 4.22 | 5.50 | 6.27 | 6.66 | 8.70 | 3.01 | 287 | 102,200 | 5.4 |
| 32 | 0.3.0 | 4.22 | 6.98 | 6.91 | 7.36 | 9.34 | 2.94 | 288 | 59,500 | 5.5 |
| 32 | 8e59f5f6 | 4.22 | 6.21 | 7.55 | 7.68 | 12.67 | 2.72 | 284 | 76,500 | 5.9 |
| 32 | 8e59f5f6 | 4.42 | 6.78 | **48.64** | 7.30 | 74.75 | 3.04 | 293 | 74,900 | 6.7 |
| 32 | 8e59f5f6 | 4.67 | 7.81 | 9.09 | 7.87 | 11.52 | 3.36 | 312 | 32,700 | 6.3 |
| 16 | 0.3.0 | 5.63 | **10.24** | 9.09 | 8.83 | 24.06 | 2.78 | 290 | 29,700 | 6.9 |
| 16 | 0.3.0 | 4.67 | 9.09 | 8.70 | 8.96 | 11.26 | 2.66 | 286 | 34,800 | 5.4 |
| 16 | 0.3.0 | 5.18 | 8.70 | 9.34 | 9.86 | 19.71 | 2.82 | 289 | 25,800 | 6.8 |
| 16 | 8e59f5f6 | 5.82 | 9.60 | **12.29** | **10.62** | 14.08 | 2.78 | 290 | 19,900 | 6.8 |
| 16 | 8e59f5f6 | 4.99 | 8.70 | 9.60 | 8.58 | 12.03 | 2.62 | 284 | 25,800 | 6.3 |
| 16 | 8e59f5f6 | 8.06 | 8.19 | 9.86 | 9.09 | 12.54 | 2.88 | 277 | 25,300 | 6.4 |

In `payments`, latencies are in ms too. The last two columns are for the whole round.

| Build | Payments/s | Median | p99 | Quiet p99, all nodes | The limit | Statements' p99 | Balances' p99 | Requests missed | CPU µs a write | CPU, s | The host withheld, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.3.0 | 19,998 | 14.21 | **48.64** | **14.59** | 2.88 | 79 | 172 | 0 | 419 | 2,760 | 108.2 |
| 0.3.0 | 20,015 | 14.59 | **51.71** | **14.59** | 2.82 | 84 | 211 | 0 | 423 | 2,777 | 14.9 |
| 0.3.0 | 19,974 | 34.30 | **101.38** | **32.26** | 2.72 | Infinite | Infinite | **1,884** | 398 | 2,743 | 114.6 |
| 8e59f5f6 | 20,043 | 15.36 | **52.74** | **14.85** | 2.85 | 89 | 190 | 0 | 421 | 2,837 | 19.7 |
| 8e59f5f6 | 20,035 | 17.15 | **59.39** | **16.00** | 3.04 | 99 | 219 | 0 | 415 | 2,825 | 31.1 |
| 8e59f5f6 | 20,006 | 24.83 | **100.35** | **27.14** | 4.22 | 1,589 | 1,130 | **7** | 428 | 2,838 | 7.8 |

Each build held the promise in four storms of six, and never beside the payments. A calm write takes the same CPU, with medians of 289 and 287 µs.
Three runs each settle little, but **the rest points to a cost,** though the host withheld more from 0.3.0:

- On 16 cores the wave was slower in every run: 9.6 to 12.3 ms, against 8.7 to 9.3. That leaves almost no margin. The median of hot writes fell by 15%, from 29,700 a second to 25,300.
- The median of the payments' p99 rose from 52 to 59 ms. The ranges overlap.
- A round took 2.8% more CPU, outside the range of 0.3.0.

The wave of 48.6 ms is not explained: the load generator was only 0.3 ms late at p99, and the limit was as usual. Nor is the last run of `payments`,
in the round from which the host withheld least. Neither was traced, and no cost was put down to any one fix.

## Instructions

`scripts/count-instructions` gave 117,202 for a posting on b7620627, 119,673 on 68da49f6, and 121,397 at the end of the third day's fixes, with like flags.
That is 3.6% more in all.
