# Where the time goes in 0.3.1

This is the baseline for version 0.4. The nodes are 9c258c6e, built with thin link-time optimisation, and the load is that of 8d8f12df. All ran on one
otherwise idle virtual machine with 32 EPYC cores and one disk, as `quillmark bench SCENARIO --short --scale 1`. Every answer was right.

The storm has five nodes at their full 240,000 replicas and their full rate. That is a twelfth of the sixty nodes that the design is for, and most of its groups are
nearly empty. The nodes ran without root's privileges, as they do for users. Earlier figures were taken as root, where the log's threads get a higher priority.

## The storm

The limit is the p99 of `quillmark limit`, run just before: a write's packets and syncs at the same load, with the same 1 ms added to each sync, and no Raft, store or gRPC.
The job consists of single requests, so the table gives the typical one and the slowest 1% on the stressed node. Each cell has three runs.

| | Calm | Hot | Wave | Cleanup |
|---|---|---|---|---|
| Limit's p99, ms | 4.2, 3.9, 3.7 | | | |
| Median, ms | 3.5, 3.2, 3.3 | 3.9, 3.6, 3.8 | 4.8, 4.1, 4.4 | 4.2, 3.8, 4.2 |
| **p99, ms** | 7.6, 6.6, 6.0 | 8.8, 7.4, 8.3 | **13.3**, 8.0, 9.1 | **10.1, 10.9**, 9.1 |
| Worst second's p99, ms | 11, 10, 7.2 | 14, 10, 15 | 16, 14, 10 | 16, 13, 22 |
| Slowest hot group, writes/s | | 3,700, 6,100, 10,000 | 2,700, 4,200, 6,500 | 2,900, 3,700, 9,600 |
| Cores computing, % | 26, 24, 25 | 33, 32, 35 | 37, 38, 40 | 32, 32, 37 |
| Cores in the kernel, % | 8, 8, 8 | 9, 10, 10 | 10, 11, 11 | 9, 9, 10 |
| Cores delivering packets, % | 4, 4, 4 | 4, 5, 5 | 4, 4, 5 | 4, 4, 4 |
| Cores idle, % | 61, 63, 62 | 53, 54, 50 | 46, 46, 44 | 54, 55, 49 |
| Stolen by the host, % | 0.2, 0.1, 0.0 | 0.3, 0.1, 0.1 | 2.1, 0.1, 0.1 | 1.2, 0.1, 0.1 |
| Disk has a request in flight, % | 88, 85, 86 | 89, 90, 89 | 94, 95, 94 | 88, 88, 89 |
| Disk writes, MB/s | 148, 170, 176 | 221, 243, 251 | 223, 253, 283 | 186, 207, 282 |
| Disk discards, MB/s | 0, 0, 0 | 0, 1, 28 | 0, 12, 20 | 19, 20, 23 |
| Pollers running, of 10 | 7.5, 7.3, 7.3 | 7.6, 7.3, 7.3 | 7.8, 7.7, 7.7 | 7.6, 7.5, 7.4 |
| Log threads running | 1.8, 1.7, 1.7 | 1.6, 1.6, 1.6 | 1.5, 1.5, 1.4 | 1.5, 1.5, 1.5 |
| Log threads waiting for a core | 1.7, 1.6, 1.7 | 2.4, 2.4, 2.6 | 2.2, 2.5, 2.5 | 2.1, 2.3, 2.7 |

The promise held in one run of three. No other program wrote to the disk, and only the first run counts as disturbed. A calm write took 319 to 329 µs of CPU.

Three things make the slow writes slow, and they set the order of the work:

1. **The pollers are three quarters busy in the calm,** while half of the machine is idle. A write queues behind others on each of its hops. So each must do less.
2. **The log's threads wait for a core for longer than they run,** though cores are idle. They run at bulk priority for an ordinary user.
3. **The disk nearly always has a request in flight,** and discards begin where the misses are. Five nodes share it here, so no quorum can hide its stalls.

These runs have no record of single requests, so they cannot say which of the three delayed a given write.

## Payments and floods

These are single runs, and the host stole under 1% in each.

| Scenario | Result | Where the time went |
|---|---|---|
| `payments` | 19,300 of 20,000 a second were served, at a median of 180 ms. Quiet p99 was 55 ms. A quarter of the fee account's reads and statements were served. | The cores were 82% busy. On average 7.5 workers, 4.2 appliers and 3.9 log threads waited for one. |
| `payments-peak` | 26,900 a second, at 789 µs each. | The pollers ran on 6.4 cores, the apply pools on 5.2 and the managers on 3.2. |
| `market`, before the sale | Quiet p99 was 44 ms, and a payment's 131. One in eleven reads of the fee account was missed. | The cores were 82% busy. |
| `market`, trial balance | It had not ended after 45 s. Quiet p99 was 102 ms. | |
| `market`, the sale | 11,100 of 44,200 a second were served, and 38% of the ordinary payments. The generator fell far short of the 176,000 that the scenario asks for. | The cores were 86% busy. |
| `flood-writes` | Of a capacity of 36,250 a second, it served 56, 37 and 10% at two, five and ten times that. The median wait was 0.5 to 0.7 s, and 3.5 million outcomes were unknown. | Each node has one core. |
| `flood-payments` | Of 15,800 a second, it served 82, 60 and 69%. The median wait was 0.8 to 1.5 s, and 1.2 million outcomes were unknown. | Each node has two cores. |
