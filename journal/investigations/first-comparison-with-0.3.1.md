# The first comparison of 0.4 with 0.3.1

The nodes are 37e7df90 ("0.4") and 9c258c6e (0.3.1), both built with thin link-time optimisation. They ran by turns on one otherwise idle virtual machine with 32 EPYC cores and one disk.
The load was always that of 37e7df90, as `quillmark bench SCENARIO --scale 1`, with `--node-binary` for the old nodes. Every run is given, and every answer was right. [The baseline](baseline-0.3.1.md) explains the limit.

Payments are much faster, floods are survived, and a calm write takes a third less CPU. **The storm's p99 is no better, and a calm write is 0.8 ms slower.** The peak of plain writes has hardly moved.

## The storm

These are runs with `--short`, three in each cell. Latencies are those of the stressed node.

| | Version | Calm | Hot | Wave | Cleanup |
|---|---|---|---|---|---|
| Limit's p99, ms | 0.3.1 | 2.8, 2.7, 3.0 | | | |
| | 0.4 | 2.8, 2.8, 3.1 | | | |
| Stolen by the host, % | 0.3.1 | 0.0, 0.0, 0.1 | 0.1, 0.1, 0.9 | 0.1, 0.2, 2.2 | 0.1, 0.1, 1.9 |
| | 0.4 | 0.0, 0.0, 0.0 | 0.0, 0.0, 0.2 | 0.0, 0.1, 0.4 | 0.0, 0.1, 0.5 |
| Median, ms | 0.3.1 | 2.9, 2.9, 3.1 | 3.5, 3.7, 3.5 | 3.6, 3.8, 3.9 | 3.9, 3.6, 3.6 |
| | 0.4 | 3.7, 3.8, 3.9 | 4.0, 4.1, 4.4 | 4.2, 4.4, 4.5 | 4.2, 3.9, 4.4 |
| **p99, ms** | 0.3.1 | 4.7, 4.8, 5.1 | 6.3, 6.7, 7.0 | 6.7, 7.2, 7.7 | **10.8**, 7.1, 7.6 |
| | 0.4 | 5.2, 5.4, 5.6 | 6.1, 6.5, 6.6 | 6.7, 7.0, 7.4 | **11.4**, 7.5, 7.2 |
| Worst second's p99, ms | 0.3.1 | 5.4, 5.8, 5.8 | 6.8, 7.5, 8.3 | 7.6, 7.8, 9.9 | 16, 12, 11 |
| | 0.4 | 5.6, 7.9, 6.2 | 8.4, 8.3, 7.0 | 10, 7.4, 8.1 | 17, 12, 13 |
| Slowest hot group, thousand writes/s | 0.3.1 | | 21, 21, 6.3 | 14, 17, 5.7 | 15, 14, 7.7 |
| | 0.4 | | 21, 12, 11 | 23, 20, 7.9 | 15, 20, 21 |
| CPU for a write, µs | 0.3.1 | 293, 294, 303 | 104, 105, 182 | 144, 135, 213 | 124, 133, 165 |
| | 0.4 | 200, 197, 205 | 81, 108, 122 | 99, 115, 177 | 109, 102, 101 |
| Cores idle, % | 0.3.1 | 65, 66, 65 | 48, 46, 57 | 44, 41, 51 | 51, 49, 55 |
| | 0.4 | 75, 76, 75 | 58, 62, 60 | 45, 43, 52 | 56, 50, 49 |
| Disk writes, MB/s | 0.3.1 | 199, 201, 200 | 405, 443, 247 | 383, 425, 253 | 394, 371, 259 |
| | 0.4 | 198, 185, 180 | 433, 362, 345 | 482, 475, 341 | 388, 438, 424 |
| Disk discards, MB/s | 0.3.1 | 0.5, 1.4, 0.0 | 39, 40, 4.7 | 27, 27, 26 | 77, 56, 24 |
| | 0.4 | 0.0, 0.2, 0.1 | 1.2, 0.0, 0.0 | 1.3, 1.0, 0.4 | 1.8, 3.3, 2.3 |

Each version kept the promise in two runs of three. Both misses were [a slow spell of the disk](cleanup-window.md), and a fourth, longer storm of 0.4 missed in the same way, at 12.4 ms.
This machine was faster than the baseline's, so figures must not be compared across the two pages without care.

The baseline named three causes of slow writes. All three have shrunk:

1. In the calm the pollers run on 3.9 to 4.2 cores in place of 6.7 to 6.9.
2. In the cleanup the stressed node's log threads wait for a core 0.09 to 0.13 of the time, in place of 0.44 to 0.53.
3. Discards in the cleanup have fallen from 24 to 77 MB/s to about 2.

Yet the p99 has not fallen, and the median has risen in every window. The likely cause is that lanes save CPU by longer rounds, which a write waits for on each hop. These runs did not test that.
The hot groups also start slowly. In 9 of 15 runs of 0.4 on a disk, counting those of the other page with the full hot load, the slowest got only 8,000 to 15,000 writes a second in the hot window.

## Payments

| | 0.3.1 | 0.4 |
|---|---|---|
| **`payments`**: limit's p99, ms | 2.9, 2.6, 3.1 | 2.8, 2.7, 3.0 |
| Stolen, % | 2.4, 0.2, 5.0 | 0.3, 0.3, 3.0 |
| A payment's median, ms | 24, 19, 28 | 5.8, 5.9, 8.6 |
| A payment's p99, ms | 72, 60, 87 | 31, 34, 45 |
| Quiet p99, ms | **22, 17, 26** | 9.9, 9.7, **17** |
| The fee account's balance, p99 in ms | 471, 195, 1,425 | 117, 150, 145 |
| Cores idle, % | 23, 21, 23 | 37, 35, 40 |
| **`payments-peak --duration 8s`**: limit's p99, ms | 2.7, 2.7, 2.9 | 2.7, 2.8, 2.8 |
| Stolen, % | 0.2, 0.4, 0.7 | 0.2, 0.1, 1.5 |
| Payments a second | 39,800, 40,200, 37,400 | 63,700, 59,900, 57,600 |
| CPU for a payment, µs | 547, 543, 573 | 238, 271, 269 |
| Cores idle, % | 29, 27, 30 | 48, 45, 47 |

Both served all 20,000 payments a second. The host disturbed two such runs of 0.3.1 and one of 0.4, but the undisturbed runs show the same gain.
Version 0.4 keeps the quiet promise only narrowly, and misses its aims of a p99 of 25 ms and a peak of 65,000.
The work has moved to the pollers, which run on 10 to 12 cores in `payments`. At the peak nearly half of the machine is idle, and a payment takes 30 ms with 2,000 in flight. So waiting bounds it, and total CPU does not.

## The peak, floods and the market

These are single runs. Only `peak` was run on both versions here; the other figures of 0.3.1 are the baseline's, from a slower machine and with its own client.

| Scenario | Limit's p99, ms; stolen, % | Result | What limits it |
|---|---|---|---|
| `peak --duration 8s` | 2.8; 0.7 (0.3.1: 2.6; 0.4) | It served 130,200 of 202,000 a second, at 150 µs each. 0.3.1 served 124,000, at 161. | The cores are 78% busy. Pollers take 10.3 and gateways 3.5. The disk takes 502 MB/s. |
| `flood-writes` | 3.0; 0.0 | Of a capacity of 32,100 a second, it served 93, 79 and 74% at two, five and ten times that, against 56, 37 and 10%. The median wait was 63 to 80 ms. Every quiet write was served, and 170 outcomes were unknown. | Each node has one core, and the CPU for a served write grows from 92 to 124 µs. The aim of 85% is missed twice. |
| `flood-payments` | 3.3; 0.0 | Of 27,600 a second, it served 109, 96 and 114%, against 82, 60 and 69%. The median wait was 492, 135 and 115 ms. Every quiet write was served, and 4,986 outcomes were unknown. | Each node has two cores. The waits miss the aim of 100 ms, and quiet p99 was still 61 ms after the flood. |
| `market`, before the sale | 2.8; 1.4 | Quiet p99 was **24 ms**, and a payment's 84, against 44 and 131. | The cores are 83% busy. |
| `market`, trial balance | 2.8; 0.5 | It had not ended after 45 s, as before. Quiet p99 was **111 ms**, against 102. | The cores are 87% busy. |
| `market`, the sale | 2.8; 0.2 | It served 4,400 of 130,000 a second and 66% of the ordinary payments, against 11,100 and 38%. Quiet p99 was **118 ms**. | The cores are 87% busy. |
| `market`, afterwards | 2.8; 0.1 | Quiet p99 was **73 ms**, and 1.6% of the payments were missed. | The cores are 86% busy. |

The market breaks the quiet promise in every window. A request there takes 700 to 780 µs of CPU, against about 320 in `payments`. It was not profiled, and should be next.

The script that printed the cluster's totals by thread dropped the threads' names. The pollers and gateways were told by their place in its alphabetical order.
