# The second comparison of 0.4 with 0.3.1

The nodes are 85d870f6 with the compiler's profile of f295feb8 ("0.4"), and 9c258c6e (0.3.1). They ran by turns on one otherwise idle virtual machine with 32 EPYC cores and one disk.
Version 0.4 is a plain `cargo build --release`, so it is [optimised by a profile](../250-profile-guided-optimisation.md), and the gains below include that. Version 0.3.1 has no profile, and was built with thin link-time optimisation and 16 units in place of its own fat one.
The load was always that of 0.4, as `quillmark bench SCENARIO --scale 1`, with `--node-binary` for the old nodes. Every run is given, and every answer was right. [The baseline](baseline-0.3.1.md) explains the limit.

The storm kept its promise in three runs of three, against one of three. A payment's p99 is a sixth of what it was, and the peaks are 2.6 times as high for payments and 1.5 times for plain writes.
**The market still breaks the quiet promise during a trial balance and a sale, and a restart of all nodes is not over after 15 s.**
This was not the machine of [the first comparison](first-comparison-with-0.3.1.md), so figures must not be compared across the two pages without care.

## The storm

These are runs with `--short`, three in each cell, in the order in which they ran. Latencies are those of the stressed node.

| | Version | Calm | Hot | Wave | Cleanup |
|---|---|---|---|---|---|
| Limit's p99, ms | 0.3.1 | 3.0, 2.8, 3.1 | | | |
| | 0.4 | 2.9, 2.9, 2.8 | | | |
| Stolen by the host, % | 0.3.1 | 0.9, 0.1, 0.0 | 3.6, 1.2, 0.0 | 6.6, 1.3, 0.0 | 8.3, 1.6, 0.1 |
| | 0.4 | 0.1, 0.0, 0.0 | 1.9, 0.2, 0.0 | 2.5, 0.5, 0.0 | 0.2, 0.1, 0.0 |
| Median, ms | 0.3.1 | 3.0, 2.9, 2.9 | 3.6, 3.6, 3.3 | 4.6, 3.7, 3.8 | 4.8, 3.7, 3.6 |
| | 0.4 | 2.9, 2.8, 2.6 | 3.4, 3.2, 3.0 | 3.7, 3.5, 3.2 | 3.3, 3.3, 3.0 |
| **p99, ms** | 0.3.1 | 5.9, 4.7, 5.2 | 8.1, 8.1, 6.1 | **11.0**, 8.6, 7.1 | **10.2**, 7.2, **13.6** |
| | 0.4 | 4.5, 4.2, 3.9 | 6.8, 6.6, 5.4 | 7.0, 6.3, 6.0 | 5.8, 7.9, 7.7 |
| Worst second's p99, ms | 0.3.1 | 7.2, 5.2, 7.0 | 13, 9.6, 7.3 | 13, 11, 7.6 | 13, 11, 19 |
| | 0.4 | 5.1, 4.7, 4.3 | 7.7, 7.6, 6.7 | 7.3, 7.1, 8.2 | 8.3, **23**, **77** |
| Slowest hot group, thousand writes/s | 0.3.1 | | 5.1, 15.6, 18.1 | 3.2, 6.2, 25 | 6.6, 15.1, 17.0 |
| | 0.4 | | 24, 24, 24 | 16.5, 23, 23 | 25, 17.9, 18.5 |
| CPU for a write, µs | 0.3.1 | 301, 298, 288 | 186, 121, 109 | 241, 211, 108 | 167, 124, 115 |
| | 0.4 | 229, 225, 214 | 82, 80, 78 | 110, 93, 89 | 86, 95, 87 |
| Cores idle, % | 0.3.1 | 65, 66, 68 | 59, 52, 52 | 54, 52, 38 | 57, 51, 53 |
| | 0.4 | 73, 74, 75 | 54, 56, 57 | 52, 49, 52 | 50, 58, 60 |
| Disk writes, MB/s | 0.3.1 | 193, 209, 201 | 214, 375, 409 | 220, 293, 541 | 241, 359, 407 |
| | 0.4 | 194, 201, 202 | 490, 454, 519 | 434, 502, 498 | 529, 430, 417 |

**The host disturbed 0.3.1 more than 0.4,** in its first two runs against 0.4's first. So the first miss of 0.3.1, and its slow hot groups in those runs, may be the host's doing.
Only the third pair was undisturbed on both sides. There 0.4 has the lower median and p99 in every window, and takes 18 to 28% less CPU for a write.

**Three runs do not show that the promise always holds.** Two of them had one second of 23 or 77 ms in the cleanup, which is worse than any second of 0.3.1. The recorder blames the disk, as in the [slow spells](../266-slow-spells.md) that made [earlier storms of 0.4](storm-0.4.md) miss in two runs of four.
The worst windows are 2.4 to 2.8 times the limit, where the aim is twice. The slowest hot group reached 20,000 writes a second in six windows of nine, and a calm write is far from its aim of 120 µs.

## Payments

The window of `payments` was cut from 20 s to 10. The two runs of `payments-peak` were five minutes apart.

| | 0.3.1 | 0.4 |
|---|---|---|
| **`payments --duration 10s`**: limit's p99, ms | 2.7, 2.8, 2.7 | 2.7, 2.7, 2.6 |
| Stolen, % | 0.5, 0.3, 0.1 | 1.5, 0.1, 0.1 |
| A payment's median, ms | 18.4, 16.9, 16.4 | 4.2, 3.9, 3.9 |
| A payment's p99, ms | 59, 55, 54 | 9.0, 8.8, 9.0 |
| Quiet median, ms | 7.2, 7.1, 6.8 | 3.4, 3.2, 3.2 |
| Quiet p99, ms | **18.2, 16.0, 16.3** | 6.8, 5.7, 6.3 |
| The fee account's balance, p99 in ms | 178, 229, 254 | 43, 57, 48 |
| Its statements, p99 in ms | 114, 92, 88 | 33, 28, 29 |
| CPU for a request, µs | 414, 408, 411 | 271, 272, 264 |
| Cores idle, % | 24, 24, 24 | 49, 48, 50 |
| **`payments-peak --duration 8s`**: limit's p99, ms | 2.5 | 2.6 |
| Stolen, % | 0.5 | 5.0 |
| Payments a second | 41,700 | 109,500 |
| A payment's median and p99, ms | 45, 102 | 16, 47 |
| CPU for a payment, µs | 534 | 209 |
| Cores idle, % | 27 | 20 |

No request was missed in any of these runs. Version 0.4 now meets its aims of a p99 of 25 ms and a peak of 65,000, and keeps the quiet promise beside 20,000 payments a second.

## The peak and the market

These are single runs, and the market was run only on 0.4.

| Scenario | Limit's p99, ms; stolen, % | Result | What limits it |
|---|---|---|---|
| `peak --duration 8s` | 2.8; 0.2 (0.3.1: 2.5; 0.1) | It served 191,600 of 202,000 a second, at 110 µs each. 0.3.1 served 131,100, at 159. The aim of 200,000 under 10 ms is missed. | The cores are 79% busy, and lanes take 14 of them. The disk takes 644 MB/s. |
| `market`, before the sale | 2.6; 0.1 | Quiet p99 was 6.0 ms, and a payment's 19. Nothing was missed. | The cores are 63% busy. |
| `market`, trial balance | 2.6; 0.3 | It took 13.2 s, where in the first comparison it had not ended after 45. Quiet p99 was **14.7 ms**, and a payment's 35. Nothing was missed. | The cores are 85% busy. The snapshot threads take 4.3, and lanes wait for cores. |
| `market`, the sale | 2.6; 0.1 | It served 11,300 of 151,000 a second, and **74% of the ordinary payments**. Quiet p99 was **21 ms**. | The cores are 85% busy, and lanes wait for them. |
| `market`, the next second | 2.6; 0.2 | Quiet p99 was 11.4 ms, and 17% of the payments were missed. | The cores are 81% busy. |
| `market`, afterwards | 2.6; 0.4 | Quiet p99 was 8.8 ms, and a payment's 356. Nothing was missed. | The cores are 77% busy. |

The market served every quiet write. It misses its aims of 10 ms for a payment, and of 25 ms for the fee account's balance and for statements, in every window.

## Failures beside payments

These are single runs of 0.4. The limit's p99 was 2.7 or 2.8 ms, and the host stole at most 0.2%.
Each cell has the quiet p99 in ms, of the first 5 s after the event and of the next 5 s. It was 5.6 to 6.4 before.

| Scenario | Failure | Return | Second failure | Second return | Requests missed |
|---|---|---|---|---|---|
| `payments-failures` | 17.9, 5.4 | 12.7, **14.2** | 38, 6.5 | 15.1, **11.8** | None |
| `payments-zone-failures` | 34, 6.8 | 48, **40** | 236, 7.2 | 38, **63** | **2,944:** 87 after the first return, 1,024 at the second failure, and 1,833 after the second return |

In `payments-restart-all` the start took 3.4 s, and the load went on throughout.

| Seconds after the start began | 0 to 5 | 5 to 10 | 10 to 15 |
|---|---|---|---|
| Quiet writes served, % | 52 | 74 | 98 |
| Payments served, % | 0.5 | 1.4 | **55** |
| Cores idle, % | 41 | 12 | 11 |

The run ended there, so it does not show when the cluster recovers. All 27,668 unknown outcomes were resolved.
All three are better than [their first runs](failures-at-the-peak.md), in which the zones missed 135,000 requests, and the restart served 6% of the payments in its last window. **But every return still misses its target.**
The recorder blames the wait for a core for most slow quiet writes after a zone's return and after the restart. Here a node that starts takes its cores from the others.

## Where the time goes

These are the cores that each kind of thread ran on, over all nodes. The storm and `payments` are the third pair of runs. A dash means that the thread was not among that run's eight busiest, or took under a quarter of a core.
The pollers run the lanes. The last two columns are for 0.4 alone, and the others give 0.3.1 and then 0.4.

| Threads | Storm, calm | Storm, cleanup | `payments` | `payments-peak` | `peak` | Market, before | Market, sale |
|---|---|---|---|---|---|---|---|
| All | 9.5, 7.1 | 13.3, 10.8 | 22, 14.0 | 22, 23 | 20, 21 | 18.1 | 22 |
| `poller` | 6.5, 3.6 | 6.6, 3.7 | 8.8, 8.0 | 6.9, 14.8 | 4.9, 14.0 | 8.2 | 11.3 |
| `log` | 1.4, 2.0 | 1.1, 2.0 | 1.3, 2.3 | 1.0, 1.7 | 0.8, 1.1 | 2.2 | 2.2 |
| `apply` | 0.0, 0.1 | 1.7, 1.5 | 4.0, 0.8 | 5.9, 1.6 | – | 2.0 | 2.9 |
| `worker` | 0.0, 0.0 | 0.6, 0.4 | 2.2, 0.3 | 2.7, 0.4 | 6.7, 0.4 | – | – |
| `manager` | – | – | 2.3, 0.5 | 2.8, 0.7 | – | 1.9 | 1.6 |
| `gateway` | 0.0, – | 0.5, – | – | –, 0.6 | 3.5, 0.6 | – | – |
| `flusher` | 0.5, 0.6 | 0.7, 0.9 | 0.9, 0.9 | 1.0, 1.6 | 1.7, 2.4 | 0.7 | 0.7 |
| `compaction` | 0.8, 0.7 | 1.5, 1.3 | 0.5, 0.3 | 0.5, – | 2.1, 1.4 | 1.8 | 0.2 |

The flight recorders of 0.4 give these causes for the quiet requests that took over 10 ms, on all nodes. They blamed the network for none of them.

| Window | Disk | Work | Core | Host | Main stages |
|---|---|---|---|---|---|
| Storm, calm | 1, 0, 0 | 0, 0, 0 | 0, 0, 0 | 24, 0, 0 | `unread` 16, `lane` 8 |
| Storm, hot | 70, 81, 63 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | `log`, all |
| Storm, wave | 147, 54, 11 | 0, 15, 7 | 0, 0, 0 | 0, 0, 0 | `log` 212, `unread` 22 |
| Storm, cleanup | 77, 955, 2,723 | 22, 0, 0 | 0, 0, 0 | 8, 54, 0 | `log` 3,755, `unread` 83 |
| `payments` | 788, 320, 310 | 83, 244, 307 | 0, 0, 1 | 18, 3, 72 | `log` 1,421, `lane` 589 |
| `peak` | 86,248 | 94,604 | 139,594 | 17,158 | `lane` 214,029, `log` 93,292 |
| Market, before | 118 | 503 | 1 | 41 | `transaction` 503, `log` 115 |
| Market, trial balance | 2,416 | 3,201 | 12,710 | 858 | `lane` 11,336, `unread` 4,091 |
| Market, sale | 1,249 | 3,130 | 13,139 | 716 | `lane` 11,434, `unread` 4,636 |
| Market, afterwards | 198 | 472 | 703 | 50 | `lane` 541, `unread` 317 |

**In the storm the disk is behind 97% of the slow quiet writes, and the wait for a core is behind none.** In the market's trial balance and sale it is mostly the wait for a core.
These are the seconds for which the disk stalled the logs in the storm, over all nodes, by what else that node had just asked of it. The five nodes share the disk.

| | Calm | Hot | Wave | Cleanup |
|---|---|---|---|---|
| The window's length, s | 8 | 5 | 5.7, 6.5, 5.8 | 15 |
| Bulk writes | 2.9, 2.2, 1.5 | 9.2, 7.2, 5.6 | 17.5, 13.9, 9.9 | 25.7, 29.7, 19.2 |
| Discards | 0.0, 0.0, 0.0 | 1.1, 0.8, 0.8 | 2.7, 2.6, 1.6 | 3.5, 2.4, 2.1 |
| Nothing | 2.0, 1.5, 1.4 | 1.2, 1.1, 0.2 | 0.0, 0.1, 0.1 | 2.7, 1.9, 1.6 |

## What was not run

No planned run was skipped. The storms ended 15 s into the cleanup, and none ran on fewer cores, on full groups or with a disk for each node. The floods were not repeated. Version 0.3.1 ran neither the market nor the failures.
