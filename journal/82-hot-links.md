# Hot links

## The problem

On a quiet machine, a quiet write takes about six rounds of the poller and a sync. The poller was 73% busy in the calm, and 89% beside
five hot groups at 124,000 writes a second, which took the quiet p99 from 5.4 to 8.3 ms. It ran no hot turns, but it wrote, read,
checksummed and decoded all their appends, passed on their syncs, and woke workers for their mail.

## The choice

- **A second connection for hot messages,** written and read by one more thread. It is the same `Link`, dialer and reader. The poller
  accepts it, and the socket then moves to the other runtime from beneath its TLS session.
- **They take it only while it is connected,** and else the main link's hot lane, as before. Every sixteenth that misses it has it dialed.
  Its failures are not reported to liveness, and hot links get at most a quarter of the incoming connections.
- **The log's thread passes on hot jobs itself,** once it has rung the poller, unless the poller still has a job of that group.
- **A receipt that follows its acknowledgement has the same urgency.** It was always quiet.
- **A leader repeats an append whose rejection was overtaken.** A group that turns hot or quiet changes connections, so one append can
  overtake another, and the acknowledgement of the first can overtake the rejection of the second. The library drops that rejection as stale,
  and the write would wait 250 ms for a retry.

## Options that were not built

| Option | Why not |
|---|---|
| Hot messages always wait for the hot link | A peer whose main link lives, but which takes no new connection, would seem well and never get them. |
| Whoever makes a hot message writes it | It saves a wake-up. But the log's threads make the acknowledgements, and the next sync's news would wait for their packets. |
| One hot connection for both ways | It saves some bare TCP acknowledgements, none of them the poller's. |

## What it gains

Five nodes, 40,000 groups, 8,000 quiet writes a second, and then five hot groups beside them, with `--hot-bandwidth=2000`. These are the five pollers' samples
in 9 s of `perf record -F 999`. It is one run each, on 32 shared cores with a load average of 80 to 110.

| | Hot writes/s | Calm | Hot | Hot / calm | The same in the kernel |
|---|---|---|---|---|---|
| Before | 32,000 | 13,754 | 14,034 | 1.02 | 0.97 |
| After | 40,000 | 16,528 | 13,552 | 0.82 | 0.67 |

The new thread took 8% of a core on the leader, and 3 to 4% on each follower. That is the firmer figure. On so crowded a machine, more load
means fewer and larger rounds, which is why a ratio can be under 1, and the two calms differ by as much as the gain. Latency could not be
judged there, and the parts were not measured one by one.

A second pair had 20,000 quiet writes a second, and a load average of 60. After: the pollers were 56% busy in the calm and 55% beside 99,000 hot
writes a second, while the new thread took 35% on the leader and 9 to 17% on followers. Before: 55% and 56%, beside 79,000.

At full size, hot groups got 1,400 (capped at 46 MB/s), 7,200 and 18,100 writes a second after, and by turns 10,600 (capped too), 3,700 and 28,700 before. The quiet p99
was beyond the deadline in the first two pairs, and then 26 ms after and 15 before. The load average swung from 80 to 146, and the governor slows
hot groups when quiet writes are late, so these runs show neither a gain nor that there is no loss.
