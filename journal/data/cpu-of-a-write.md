# Raw runs: the CPU of a write

These belong to [entry 250](../250-profile-guided-optimisation.md) and [entry 251](../251-waiting-for-memory.md). They ran in this order, on one virtual machine with 32 EPYC cores and one disk. No answer was wrong.

Build A is 9278e08c. B adds the first five changes of entry 251 and the gateway's rests, and made every run's load. C is B with the compiler's profile. All were built in the release profile.

| Peak | Limit's p99, ms | Stolen, % | Writes a second | µs each | Median, ms | Cores of lanes | Of gateways | Idle, % | Disk busy, % |
|---|---|---|---|---|---|---|---|---|---|
| A | 2.85 | 2.50 | 133,868 | 133 | 16.4 | 9.55 | 3.69 | 27 | 91 |
| B | 2.82 | 0.91 | 153,746 | 124 | 13.1 | 10.1 | 3.29 | 25 | 89 |
| C | 2.75 | 1.70 | 195,512 | 100 | 10.5 | 10.4 | 2.59 | 23 | 92 |
| C, without rests | 2.62 | 0.38 | 201,778 | 98 | 10.4 | 10.3 | 2.84 | 21 | 90 |
| C, `--workers=12` | 2.59 | 0.17 | 221,125 | 96 | 8.5 | 13.5 | 1.11 | 19 | 92 |
| C, 16 deferred turns at a time | 2.62 | 0.41 | 208,906 | 95 | 9.7 | 10.5 | 2.54 | 22 | 91 |
| A | 2.66 | 2.44 | 148,951 | 130 | 13.1 | 10.4 | 3.61 | 22 | 90 |
| B | 2.72 | 0.73 | 164,876 | 118 | 11.8 | 10.5 | 3.30 | 23 | 88 |
| C | 2.75 | 5.06 | 185,843 | 100 | 11.0 | 10.1 | 2.51 | 25 | 92 |
| A | 2.66 | 3.19 | 148,166 | 129 | 13.6 | 10.2 | 3.54 | 23 | 89 |
| B | 2.78 | 0.05 | 165,352 | 118 | 12.0 | 10.4 | 3.30 | 23 | 87 |
| C | 2.59 | 1.93 | 191,282 | 102 | 10.6 | 10.5 | 2.64 | 23 | 92 |
| C, without rests | 2.72 | 0.22 | 192,230 | 104 | 10.8 | 10.4 | 2.93 | 21 | 91 |

Each of the next runs had 1,000 quiet writes a second throughout. Beside those came 20,000 more for 4 s, `Execute` calls in a closed loop for 3 s, reads in a closed loop for 3 s,
and 340,000 writes a second to one account, which were measured for 4 s after 5 s. A cell has the rate that was served, the CPU for each in µs, and the quiet writes' p99 in ms.

| | Limit's p99, ms | Stolen, % | Calm | `Execute` | Reads | Hot account |
|---|---|---|---|---|---|---|
| A | 2.46 | 0.09 | 19,828; 208; 4.3 | 76,388; 171; 7.1 | 333,761; 35.3; 10.9 | 25,731; 106; 3.5 |
| B | 2.34 | 0.05 | 20,068; 203; 4.3 | 77,304; 158; 6.9 | 360,991; 32.1; 10.8 | 56,222; 59; 2.9 |
| C | 2.37 | 0.03 | 19,989; 165; 3.9 | 77,396; 123; 6.3 | 426,570; 27.6; 9.0 | 164,802; 44; 3.8 |
| A, with TLS | 2.43 | 0.41 | 20,014; 192; 4.5 | 68,810; 196; 6.7 | 311,864; 39.4; 11.9 | 45,152; 91; 3.8 |
| C, with TLS | 2.56 | 0.15 | 19,917; 171; 4.2 | 77,057; 125; 6.7 | 370,911; 31.1; 9.9 | 160,678; 49; 5.3 |

| 333 clients, 20,000 writes a second | Limit's p99, ms | Stolen, % | µs each | Median, ms | Cores of lanes |
|---|---|---|---|---|---|
| A | 2.40 | 0.16 | 219 | 3.78 | 3.37 |
| C | 2.40 | 0.04 | 170 | 3.33 | 2.46 |
