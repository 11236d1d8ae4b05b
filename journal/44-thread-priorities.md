# Which threads may displace which

**Status:** in use (2d14486), with [weights and reserved workers](#weights-and-reserved-workers) added later (241408c, 847134d). Those about halve the wave's p99 where the cores run out,
but do not bring it under 10 ms there. On 16 cores the storm has held its 10 ms in one run on a Xeon, and [never on an EPYC](investigations/results-on-one-machine.md#the-storm).

## The problem

Once [the disk was quiet](43-disk-requests.md), a poller's round still took 2 to 5 ms a few times a second. Logging each round with the thread's own counters showed
20 to 40 involuntary switches in every long one. A trace of the kernel's scheduler named the cause: the benchmark's own senders, which ran at real-time priority to keep their lag low.
Such a thread wakes on the core that it last used, even if that is busy and others are idle. So a sender that had once landed on a poller's core kept interrupting it.

## Options

One run of `hot` on 16 cores, load generator included, changed its threads' settings every 2 s. Each row has four or five such intervals. The figure is the p99 of all quiet writes ([data](data/thread-priorities.csv); the single intervals were not kept).

| Senders | Poller and log | Workers, apply and upkeep | Median, ms | Range | Hot writes/s |
|---|---|---|---|---|---|
| Real-time | | | 9.5 | 7.7–12.2 | 57,000 |
| | | | 6.9 | 5.8–9.0 | 58,300 |
| Short slices | | | 7.1 | 6.7–8.2 | 58,400 |
| Short slices | Short slices | | 6.7 | 6.1–8.1 | 55,300 |
| **Short slices** | **Short slices** | **`SCHED_BATCH`**, with upkeep at nice 10 | 5.8 | 5.6–7.8 | 62,000 |
| Short slices | Short slices | Nice 10 to 15 | 6.1 | 5.2–8.5 | 62,300 |
| Short slices | | `SCHED_IDLE` | 6.6 | 4.5–8.3 | 57,900 |
| Nice -15 | Nice -15 | | 6.4 | 5.6–7.7 | 62,400 |

## The choice

The senders no longer run at real-time priority. Their lag counts in every latency, and its p99 rose from 0.16 ms to about 0.4.

The poller and the log ask for short time slices, and so displace others when they wake. The other workers, the apply pool and the store's threads run as `SCHED_BATCH`, and never do.
The last four rows cannot be told apart. This one needs no privileges, and took no share of the cores from a thread that may hold a lock.

## A wrong guess

I had thought real-time senders the fair way to measure, since a real client has cores of its own. It made the node look 2.6 ms worse on 16 cores, and hid what priorities could do for it.

## Weights and reserved workers

Short slices decide who goes first, but not who gets more. Once every core was busy, four pollers that used two cores in the calm got one in the wave, since each was one thread among dozens.
[Lowering the workers' priority](11-admission.md) had failed before, probably because half of all quiet turns overflow to them. So two workers and five apply threads are now *reserved* for quiet groups,
at the poller's priority, and all other bulk threads run at nice 8 or beyond. A group also counts as hot from 500 kB/s of cost, not 1 MB/s, so that one which the governor has slowed stays off those threads.

The table is of a storm of four nodes on two EPYC machines of 8 cores, generator included, whose settings changed twice a second. Each cell is the median of five to seven intervals' quiet p99 in the wave, in ms.

| Reserved workers | Snapshots and the store's threads | Other workers and apply threads | One machine | The other |
|---|---|---|---|---|
| No | Nice 0 | Nice 0 | 73 | 34 |
| Yes | Nice 0 | Nice 0 | 80 | 45 |
| Yes | Nice 10 | Nice 0 | 46 | 31 |
| No | Nice 10 | Nice 10 | 61 | 33 |
| **Yes** | **Nice 10** | **Nice 10** | 32 | 29 |

Whole runs, taking turns, agree on those machines, and are mixed on a Xeon that builds were crowding ([all runs](data/write-path.csv)).

| Quiet p99 in the wave, ms | Before (1658eff) | After (0d3c0d6) |
|---|---|---|
| 8 cores, the quieter machine | 62, 29, 35 | 17, 19, 19 |
| 8 cores, the other | 87, 63, 93 | 57, 33, 77 |
| The Xeon, `storm` on 26 cores | 28 | 19 |
| The Xeon, `storm-shared-plain` on 26 cores | 20 | 15 |
| The Xeon, `storm` on 16 cores | Over 1% missed | Over 1% missed |
| The same on an earlier base | 34 | **64, 67** |

The last row is worse. Switching within one run on those 16 cores gave the opposite, a median of 139 ms for the old settings and 71 for the new, so the load beside it is the likelier cause.
That has not been settled on a quiet machine.

The price is that another program at nice 0 now takes cores from followers' applies, flushes and snapshots more easily. And a thread that is held back may hold a lock: one trace
showed the poller and the log waiting 40 ms for an apply thread, on the write buffer and in the allocator.

| Tried beside these, on 8 cores | Result |
|---|---|
| `SCHED_IDLE` for snapshots and the store's threads | Better in most runs, by up to a third. It was left out, since flushes and repairs would all but stop on a busy machine, and a thread cannot leave that class without privileges. |
| Keeping bulk threads to a quarter or a half of the cores | No clear gain. |
| Nice 16, short slices for the gateway, longer ones for the log, a poller's batch of 24, or a beat of at least 300 µs | Nothing beyond the noise. |

In a trace of the wave, most long waits that remained were of prompt threads behind each other: one node's poller behind another's, or behind a log thread. Nodes on machines of their own have fewer of those.
