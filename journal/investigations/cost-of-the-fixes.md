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

Both builds miss in the cleanup on 32 cores, and never on 16. That has not been traced. In the first run the load generator itself was
8.6 ms late at p99, against 0.2 in the others on 32 cores, so its host was probably crowded.
