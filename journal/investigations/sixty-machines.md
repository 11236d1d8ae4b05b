# Where the time goes on 60 machines

**Status:** found on version 0.1. [Credits](../12-credits.md) and [the governor](../20-governor.md) have since addressed the second and third points.

**The problem.** In the storm on 60 machines quiet p99 was 10.4 to 11.6 ms over the cluster, and up to 23.8 on the stressed
node (d530415, [the entry on first runs at scale](first-runs-at-scale.md)). Four things stand in the way. None has been cured.

- **The floor.** A trivial program with a write's hops had a p99 of 7 to 8 ms beside the load, and 5.8 without it. We were about 3 ms
  above it over the cluster. `--linger 1ms` is part of that, at 0.6 ms a link at the median, and [pays for itself](../superseded/linger.md).
- **Refusing costs packets.** The hot load offers 125,000 writes/s whatever is refused. That is 45 MB/s into the stressed machine's tunnel,
  up to 85% of it only to be answered `BUSY`. On 15 machines that node's p99 in the wave and in cleanup was 30.2 and 16.9 ms, of which it saw
  9 and 8 itself. With 35,000 offered, on the same machines, it served nearly twice as many, and p99 was 10.9 and 8.8. Admission cannot
  help with what happens before admission; a client that holds back after `BUSY` could. The benchmark was left as it is.
- **The governor sees only the node.** It leaves 3 ms for the way to the client and back, and that round trip's p99 was 5 to 18 ms. After
  cleanup it let the hot groups back up from 18,000 to 46,000 writes/s, and the stressed node's p99 went from 13.4 to 23.8 ms.
  A lower `--hot-bandwidth` should help on such a network, but was not tried.
- **Machines stand still.** In six minutes the bare round trip to some machine took 240 to 500 ms about 14 times. Suspicion begins at 500 ms, so
  the longest of these cause elections: one burst of three came in the very second of such a stall, and one with a shorter one. The third
  matched none that the probe saw. A longer wait would spare them, and come out of the 1 s allowed for a failover.

## A gap that was hidden

At the first power cut the benchmark reported a gap of 74 ms for the dead leader, while writes took 500. The groups that the wave had
moved away still counted as that leader's, and went on succeeding. They no longer count towards gaps (6325733).
