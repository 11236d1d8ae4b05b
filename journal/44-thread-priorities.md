# Which threads may displace which

**Status:** in use (2d14486). With it the storm held 10 ms on 16 cores of a Xeon, in one run. On 16 of an EPYC, [the release's runs](../docs/benchmarks.md#the-storm) gave 16 to 27 ms.

## The problem

Once [the disk was quiet](43-disk-requests.md), a poller's round still took 2 to 5 ms a few times a second. Logging each round with the thread's own counters showed
20 to 40 involuntary switches in every long one. A trace of the kernel's scheduler named the cause: the benchmark's own senders, which ran at real-time priority to keep their lag low.
Such a thread wakes on the core that it last used, even if that is busy and others are idle. So a sender that had once landed on a poller's core kept interrupting it.

## Options

One run of `hot` on 16 cores, load generator included, changed its threads' settings every 2 s. Each row has four or five such intervals. The figure is the p99 of all quiet writes ([data](../docs/data/thread-priorities.csv); the single intervals were not kept).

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
The last four rows cannot be told apart. This one needs no privileges, and takes no share of the cores from a thread that may hold a lock. For the same reason the flusher was left at nice 0.

## A wrong guess

I had thought real-time senders the fair way to measure, since a real client has cores of its own. It made the node look 2.6 ms worse on 16 cores, and hid what priorities could do for it.
