# Where the time goes on five machines

**Status:** understood, and mostly not ours to cure. On these machines the hosts decide the p99. What the node adds is about 1 ms in the calm, 1 ms for hot groups at their
whole share, and 1 to 2 ms in the wave. [The governor](../20-governor.md) now takes back most of the second. [docs/scale.md](results-on-many-machines.md) has the final figures. Those ran on more crowded hosts, and the undisturbed plain and TLS storms were 4 to 5 ms above the limit.

## The hosts decide

A virtual core that has gone idle must wait for a real one when it is woken, and a write wakes a dozen or more in turn. One machine shows what that does. Its host became crowded
in the middle of a storm, while the binary and the quiet load stayed the same ([run 5](../data/five-machines-governor.csv)). Each cell is the median and then the p99, in ms.

| The stressed machine | A sync | Waiting for a peer link | In the node | At the client |
|---|---|---|---|---|
| Quiet host, in the calm | 0.2, 0.5 | 0.1, 0.5 | 2.0, 4.5 | 3.4, and 5 to 8 in most seconds |
| Crowded host, in cleanup, with a quarter of the hot share | 1.1, 5.6 | 0.3, 4.5 | 7.1, 16 | 12.4, 25 |

The limit suffers alike: its p99 was 6.5 ms in a quiet spell on that machine, and 16 to 41 in crowded ones. Such spells come and go within minutes, so a machine that was chosen for its quiet
host seldom kept it. A crowded host under the *load* machine did as much harm, and the node cannot see that.

On a quiet host nothing waits inside the machine. In traces of the kernel's scheduler (`perf sched record`, 2 s in each window) the cores were 62 to 90% idle, and the poller, the log and the tunnel never waited 1 ms for one.
Their p99 was under 0.07 ms. The poller and the log then take 0.3 ms of a write on the leader, and the rest is four passages through tunnels, at 0.5 ms or more each, and the follower.

## What the node adds

Separate runs could not show an effect of 1 ms under such noise. So an experimental build changed one setting every second, on all machines at once, and each setting got every third to eighth second of one run.
[The data file](../data/five-machines-switches.csv) has all eight runs, and the switches were not kept. This table is from the runs in which the stressed machine's host was quiet.

| Change | Median | p99 | |
|---|---|---|---|
| Hot groups at a half of their share, in place of a fifth | +0.2 to +0.3 | +0.5 to +0.6 | |
| Hot groups at their whole share, in place of two fifths | +0.5 | +1.6 at p90 | The governor is now stricter. |
| The wave, against the seconds after it | +0.3 to +0.5 | +0.5 to +2.1 | |
| Snapshots at 10% of their bandwidth, in place of 35% | -0.5 | -0.9 | The wave would outlast its 10 s. |
| Snapshots in chunks of 32 KiB, or hot entries of 16 KiB | None | None | |
| The poller spins, and never sleeps | -0.2 to -0.4 | -0.8 to -1.4 | Rejected: see below. |
| Cores set apart for the poller, the log or bulk threads; other scheduling classes | None | -0.4 to +0.8 | |
| No beat; a poller's batch of 64; a client that sends every 500 µs; a sync every 700 µs at most; CUBIC | None, or up to +0.6 | Within the noise | |
| A beat of 1.2 ms, which saves a third of the packets | +3.3 | +3.7 | |

**Spinning** was the only gain that cost no throughput. It costs a third of a core. But in three of the five runs that tried it, one machine's traffic stopped for 0.5 to 1 s, the light probe's too. One of those machines was lost
soon after, but in the run that I looked into, the longest stops fell in the spinning seconds. It presumably starved the kernel's own threads, which was not confirmed. A gain of 1 ms is not worth that risk.

**Fewer packets** had seemed the way, since the tunnels use up to two cores. But every means of saving them adds a wait to each of four hops, and none paid. [Three hops](../45-three-hops.md) did not clearly win either.

## Earlier rounds

What took the worst window from 17–26 ms to 10–14 came together: [small disk requests](../43-disk-requests.md), [thread priorities](../44-thread-priorities.md), [a stricter governor](../20-governor.md) and [less CPU](cpu-of-a-write.md).
The hosts were also quieter: the limit's median fell from about 9 ms to 7.

**The problem.** At 8373664 the stressed node's quiet p99 was 11 to 16 ms in the calm and 17 to 25 in the wave, where the limit's was 7.7 to 10.7.

**In the calm** the median is 6.6 ms, against the limit's 4.3. The leader sees 4.5 to 5 of that. The follower's log takes 1.0, the network
about 1.8, and the rest fits five waits for a round of the poller. That division is an estimate, since time in a socket's buffer is not measured.

**In the storm** the machine is two thirds busy. In percent of a core, applying takes 120, the other workers 80, the poller 60, the tunnel 48 and
compaction 45. No stage stands out, and the tail of each doubles or more: at p99 the log goes from 4 to 9 ms, a peer link from 1.2 to 4.5, and a
reply from 0.8 to 3.6. The light probe beside the storm has a p99 of 10 to 12 ms, so even a trivial program then misses 10 ms on that machine.

### What was tried then

Each ran on two to six sets of machines, whose differences were larger than most effects. [The data file](../data/five-machines-trials.csv)
names the variant in each run's name. In many of those runs the load began late or a load machine's record was lost, and the file says which.

| Variant | Result |
|---|---|
| A fixed beat of 1 ms | The calm's median was 8 to 12 ms, against 7 to 8. |
| A beat of 250 µs, or none | There was no clear change. |
| Bulk threads under `SCHED_IDLE` | There was no clear change. |
| Bulk threads under `SCHED_BATCH`, with short slices for the poller and the log | Waits inside the node were shorter on one set, but the client's p99 hardly moved. |
| CUBIC for BBR | There was no clear change. |
| The write path of 0.1 with `--linger 1ms` (f482c1e), alternating with 7da752e on six sets | On the quietest set its calm p99 was 10.9 ms against 8.5, and its wave's 13.2 against 12.9. Elsewhere the hosts' noise decided. It served 17,000 hot writes a second against 36,000 to 55,000. |

## Wrong guesses

- I expected a snapshot's bursts to hold up the tunnel as large requests hold up a disk. Smaller chunks changed nothing, and only their rate mattered.
- A load machine of two cores fell behind with the hot load, and added 10 ms that looked like the node's. The generator's lag showed it.
- The calm was slower than in the runs of 0.1, and I blamed the poller. The same machines showed that the hosts had become slower.
- I ran twelve sets at once to save time. The limit's p99 rose from about 9 ms to about 12, and hosts stole up to a third of a machine's time.
  The final runs left out three of the most crowded sets, and were disturbed all the same.
- Two rounds of trials started so late that only one load machine of five took part. They are not in the data file.
- The first two attempts on sixty machines gave no report, because seven load machines never began. They were searching for 200 account names
  in each of a few groups among 4.8 million. That search now takes about 13 s (1e0d959).
