# A second poller

**Status:** replaced by [lanes](201-lanes.md), which keep its deferred turns. It bought latency and headroom with CPU, and missed the aims for the wave, for CPU and for the peak.

## The problem

[A trace of every fourth group](89-tracing.patch) gave these means, in ms, for writes near the median and near the p99. There was one poller, and no history yet.

| | To the gateway | Turn, link, turn | Sync, with its wait | Acknowledgement | Turn, reply | A round |
|---|---|---|---|---|---|---|
| Calm | 0.33, 0.70 | 0.46, 0.79 | 1.60, 1.99 | 0.35, 0.59 | 0.38, 0.88 | 0.28 |
| Wave | 0.41, 0.74 | 0.75, 1.10 | 1.95, 2.97 | 0.49, 0.75 | 0.56, 1.06 | 0.41 to 0.45 |

A round takes its fixed cost over the share of the core that the writes leave. The kernel had 29% of the poller's samples, which is about 80 µs a round. The writes took about two thirds of the core.
So a core that is 15% slower makes rounds about 40% longer, and one that is a third slower cannot keep up. No function of ours had 2% of the samples.

**The roofline.** A write cannot take less than its sync and the generator's own part, which is about 1.9 ms here. At the peak a write costs 125 to 154 µs, and the generator 30 to 40 more.
So 300,000 a second would take 47 cores or more, however they are shared out. More pollers cannot reach it.

## What each change gains

All ran on a quiet 32-core EPYC virtual machine, with thin link-time optimisation and the trace on. Settings took turns every 130 ms within a run, so they share its flushes.
Cells are all nodes' quiet p50 / p90 / p99 in ms. Each has about a second of writes, so **trust the first two, and hardly the third.** The first two tables are from before [the disk's core](90-the-disks-core.md) was avoided.

| Calm, without history | | Pollers' CPU, % of a core |
|---|---|---|
| One poller | 3.42 / 4.30 / 8.8 | 83 |
| **Deferred turns.** Each row below has them, and one change more. | 3.23 / 3.89 / 4.8 | 87 |
| **The log's threads send the acknowledgements** | 2.94 / 3.54 / 4.2 | 86 |
| **A beat of twice the time spent writing,** not three times | 2.87 / 3.53 / 5.0 | 92 |
| No beat | 2.80 / 3.53 / 4.5 | 97 |
| Four times | 3.43 / 4.07 / 5.1 | 78 |
| No timer slack | 2.95 / 3.51 / 5.0 | 90 |
| Eight overlapping syncs | 3.10 / 3.66 / 4.4 | 87 |
| **A second poller** | 3.00 / 3.53 / 4.1 | 71 and 62 |

| With history, and the log's acknowledgements | One poller | Two |
|---|---|---|
| Calm | 3.00 / 3.73 / 4.6 | 2.82 / 3.30 / 3.8 |
| Calm, without deferring | 3.18 / 3.93 / 5.2 | 2.92 / 3.45 / 4.2 |
| Wave | 4.25 / 5.73 / 10.2 | 3.80 / 5.85 / 12.8 |
| Wave, with eight overlapping syncs | | 4.16 / 5.54 / 10.6 |
| Writes beside 20,000 reads a second | 3.85 / 5.40 / 7.0 | 3.35 / 4.04 / 6.1 |
| Those reads, p50 / p99 | 2.26 / 5.6 | 1.48 / 3.7 |
| `Execute`, p50 / p99, and `Pipeline` beside it | 3.65 / 5.3 and 3.25 / 4.8 | 3.34 / 5.1 and 2.92 / 3.9 |
| Three nodes, offered 202,000 a second and serving 146,000 | 9.26 / 13.0 / 18 | 8.93 / 13.9 / 22 |

A least beat of 150, 250 and 350 µs took the second poller from 64% of a core to 59, 52 and 48%, at medians of 2.78, 2.83 and 2.90. It has 200.

| The wave, off the disk's core | 32 cores | With TLS | 16 cores |
|---|---|---|---|
| One poller | 4.16 / 5.93 / 8.4 | | 4.77 / 6.61 / 10.4 |
| Two | 3.69 / 4.95 / 8.2 | 3.81 / 5.81 / 9.3 | 4.72 / 6.44 / 9.0 |
| **Two, with the shorter beat** | 3.56 / 4.76 / 6.2 | 3.55 / 5.31 / 7.3 | Not run |
| That, without deferring | 3.70 / 4.90 / 6.4 | | |

## The choice

**The pollers divide by role, and not by group.** What leaders say takes an append link, which the peer's second poller reads. A poller runs the groups that its own mail makes ready.
So a client's request never changes threads, no group's memory is shared, and nothing assigns groups to pollers. By group, half of all requests and replies would cross threads. That was not built.

An append link is a hot link in all else, and the two share a limit of 64. Among more than 32 peers, one is dialed only for over 1,000 messages a second.
**So a node whose writes are spread over very many peers hardly uses its second poller.** That was not timed.

**Notices, and answers that come after the client's, are deferred** to the rest of the beat. They are three of a write's seven turns. [Giving them to other workers](65-the-pollers-round.md) had lost.

**The price.** With history and the trace, a calm write took 265 to 297 µs, where one poller without history took 189 to 230. Of the rise, the pollers have about 50 µs and the log's threads about 20.

## What lost

- **Doing without append links while cores are short,** which fa8ea6b8 has. Before pollers [left slow cores](90-the-disks-core.md), two did harm on 16 cores: 10.3 and 13.5 ms in the wave against 8.3.
  Afterwards they did not. And the rule, a twentieth of the time spent waiting for a core, also fired on 32 cores. The TLS run above lost its second poller for part of the time.
- **Nice 15 and short slices for bulk threads:** 17 ms in the wave on 16 cores, against 10.4, in one run each.
- **io_uring** was not built. Entering the kernel is 0.2 µs of a packet's 10 or more.

Keeping huge pages after loading took the turns from 38 to 35% of the poller's time, in one run each. That was left, for [their stalls](59-counts.md).

## What is left

One run each had the chosen beat throughout, with windows of 4 to 7 s, and still with the rule for short cores. On 32 cores all nodes' p99 was 4.3, 6.2, 6.9 and 6.1 ms in the four windows,
for a limit of 2.9, and the worst second had 13.2. Hot groups got 81,000 to 100,000 writes a second. **The sync is now 4.9 ms of the wave's p99,** and the worst moments were syncs of 12 and 13 ms, which hit all nodes at once.

On 16 cores, where that rule left one poller, the wave had 9.5 ms and hot groups 33,000 a second. Before history and these changes one run had 7.7 and 56,000. No run tells those two causes apart.
The build as it stands, without that rule, was not timed. No rule of the governor was removed, since no run shows one to be needless.

## Wrong guesses

- That a round's fixed cost is 140 µs of system calls. It is about 80.
- That more syncs would shorten the wait for one. They lengthen each, since one core handles all their interrupts.
- The first prototype let the second poller keep the apply pool's groups too, which then never ran. A test now covers that.
