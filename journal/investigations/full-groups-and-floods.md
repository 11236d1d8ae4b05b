# Full groups and floods in 0.4, before and after entries 290 to 292

These are single runs with `--scale 1`, on two virtual machines with 32 EPYC cores that ran nothing else. "Before" is 8ab7dc04. "After" is cb9e7b17, built without a compiler profile.
It has other work on the write path too, so the gains are not those of [290](../290-lending-memory.md), [291](../291-old-work-first.md) and [292](../292-probing-the-window.md) alone.
Every run that ended after the changes had a limit's p99 of 2.7 to 3.1 ms.

## `storm-full` is still unmeasured

Both attempts were stopped by their time limits before the first window. So nothing here shows that 99.99% are served on full groups, or that 10 ms holds. Allow over 20 minutes for the next.

| | Groups | Filling | Ageing | Then |
|---|---|---|---|---|
| Before | 4,000 | About 420 s | It fell from 20,000 entries a second to 8,000. | Stopped at 780 s, with 59% aged |
| After | 2,400 | 235 s | 234 s, at 24,000 a second, and about 18,000 at the end | The import took 16 s. Stopped at 560 s, while the nodes were being restarted in turn. |

The sizes differ, so the rates cannot be compared closely. After the change no filter was missing in any of twelve samples of one node, whose loan grew to 108 MiB beside a share of about 130.
Filling is paced as bulk writes are, by the debt of merges, and was not made faster.

## Floods

Each cell is for two, five and ten times the capacity. The host stole 0.8% at most. The earlier `flood-payments` is from [the first comparison](first-comparison-with-0.3.1.md).

| Scenario | Capacity a second | Served, % (aim 85) | Median wait, ms (aim 100) | Unknown outcomes | Quiet p99 from 1 s after, ms |
|---|---|---|---|---|---|
| `flood-writes`, before | 31,600 | 92, 93, **65** | 65, 59, 87 | 329 | **41** |
| After | 32,300 | 87, 88, 95 | 88, **101, 127** | 26 | 6.2 |
| `flood-payments`, before | 27,600 | 109, 96, 114 | **492, 135, 115** | 4,986 | **61** |
| After | 25,900 | 115, 122, 137 | 83, 93, **119** | 0 | **81** |
| `flood-cold`, before. It was not run again. | 10,600 | 97, 97, 104 | **113, 101,** 95 | 106 | 3.9 |

Every quiet write was served in all of them. The collapse at ten times is gone, and with it the rebuilds: 0.01 for a write, in place of 1.4.
But plain writes wait longer than they did, and are served five points less at two and five times. The cause was not traced. Nor was that of the slow seconds after a flood of payments.

## Large groups and repair

The host disturbed both runs, so they decide little.

| `storm-large` | Calm | Hot | Wave | Cleanup |
|---|---|---|---|---|
| Stolen, % | 3.1 | 2.8 | 2.3 | 1.3 |
| Stressed p99, ms | **10.6** | 9.7 | **19.5** | 8.3 |
| p99 of the groups of 40 MiB, ms | **10.8** | **10.6** | **20** | 8.5 |

Every write to a quiet or a large group was served, and the wave moved 169 MB/s. Large groups were about as fast as empty ones. But the promise did not hold, so the manual still advises one group for each 2 MiB.

`repair` took 14.1 s, where 280 MB/s would take 7.5, with a quiet p99 of 21 ms and 3% stolen. Its first two windows, just after the filling, had a p99 of 162 and 283 ms, which was not traced.
