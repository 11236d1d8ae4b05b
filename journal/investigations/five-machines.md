# Where the time goes on five machines

**Status:** open. The storm still misses 10 ms on separate machines, by 2 ms in the median ([docs/scale.md](../../docs/scale.md)). Nothing in the table below helped. What later took the worst window from
17–26 ms to 10–14 came together: [small disk requests](../43-disk-requests.md), [thread priorities](../44-thread-priorities.md), [a stricter governor](../20-governor.md) and [less CPU](cpu-of-a-write.md).
The hosts were also quieter: the limit's median fell from about 9 ms to 7.

Two leads remain. The tunnels use about two of a machine's eight cores, for 23,000 packets a second. And in cleanup the governor often gives hot groups their whole share back at a p99 of 10 to 13 ms,
presumably because it measured its calm while cleanup was running.

**The problem.** At 8373664 the stressed node's quiet p99 was 11 to 16 ms in the calm and 17 to 25 in the wave, where the limit's was 7.7 to 10.7.

**In the calm** the median is 6.6 ms, against the limit's 4.3. The leader sees 4.5 to 5 of that. The follower's log takes 1.0, the network
about 1.8, and the rest fits five waits for a round of the poller. That division is an estimate, since time in a socket's buffer is not measured.

**In the storm** the machine is two thirds busy. In percent of a core, applying takes 120, the other workers 80, the poller 60, the tunnel 48 and
compaction 45. No stage stands out, and the tail of each doubles or more: at p99 the log goes from 4 to 9 ms, a peer link from 1.2 to 4.5, and a
reply from 0.8 to 3.6. The light probe beside the storm has a p99 of 10 to 12 ms, so even a trivial program then misses 10 ms on that machine.

## What was tried

Each ran on two to six sets of machines, whose differences were larger than most effects. [The data file](../../docs/data/five-machines-trials.csv)
names the variant in each run's name. In many of those runs the load began late or a load machine's record was lost, and the file says which.

| Variant | Result |
|---|---|
| A fixed beat of 1 ms | The calm's median was 8 to 12 ms, against 7 to 8. |
| A beat of 250 µs, or none | There was no clear change. |
| Bulk threads under `SCHED_IDLE` | There was no clear change. |
| Bulk threads under `SCHED_BATCH`, with short slices for the poller and the log | Waits inside the node were shorter on one set, but the client's p99 hardly moved. |
| CUBIC for BBR | There was no clear change. |
| The write path of 0.1 with `--linger 1ms` (f482c1e), alternating with 7da752e on six sets | On the quietest set its calm p99 was 10.9 ms against 8.5, and its wave's 13.2 against 12.9. Elsewhere the hosts' noise decided. It served 17,000 hot writes a second against 36,000 to 55,000. |

Three hops in place of four [were built later](../45-three-hops.md), and did not hold 10 ms either.

## Wrong guesses

- The calm was slower than in the runs of 0.1, and I blamed the poller. The same machines showed that the hosts had become slower.
- I ran twelve sets at once to save time. The limit's p99 rose from about 9 ms to about 12, and hosts stole up to a third of a machine's time.
  The final runs left out three of the most crowded sets, and were disturbed all the same.
- Two rounds of trials started so late that only one load machine of five took part. They are not in the data file.
- The first two attempts on sixty machines gave no report, because seven load machines never began. They were searching for 200 account names
  in each of a few groups among 4.8 million. That search now takes about 13 s (1e0d959).
