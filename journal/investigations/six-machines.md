# Full groups on six machines

**The question,** written before any run. On one machine `storm-full` misses 10 ms, and the time goes into the log's syncs. But there four nodes share one
virtual disk, which has one queue. Does the storm hold on full groups when each node has its own cores and disk, in three zones?

**The target.** The stressed node's worst window is within 2 ms of the limit in the median pair, and under 10 ms wherever the limit is under 8.
[The usual rule](../checks/disturbed-runs.md) says which pairs are disturbed, and those are reported too.

**The least that can tell.** Six nodes, since a wave must have a second node in the stressed one's zone to go to. Each zone has one load machine.

## The answer

**No, on these machines.** One pair in five was undisturbed. Its limit was 6.0 ms, and it kept the promise until the wave, which had 15.5.
The worst window was 21 ms above the limit in the median of the last three pairs. None of 80.6 million answers was wrong.

Every machine had 8 cores, and each node `--memory 1GiB` and no injected delay on syncs. The loads were 40,000 quiet writes and 1,500 cold scans a second, and the storm's hot load.
History was on. The builds had thin link-time optimization, [account filters](../85-cold-scans.md) and one poller, and did not yet leave a limping node.
The stores were not restarted after the filling. Traffic between these machines goes through tunnels that use their cores.

| Pair | Replicas a node, and the wave | Limit | Calm | Reads | Hot | Wave | Served in the wave | Time stolen: the stressed machine, and the worst |
|---|---|---|---|---|---|---|---|---|
| 1 | 3,000; 2,000 | 55 | 38 | 20 | 27 | inf | 88.33% | 11%, 23% |
| 2 | 3,000; 2,000 | 19 | 29 | 24 | 34 | 124 | 99.65% | 8%, 10% |
| 3 | 1,500; 1,000 | 10.8 | 23 | 10.6 | 11.7 | 45 | 99.55% | 1%, 24% |
| 4 | 1,500; 1,000 | 11.9 | 9.3 | 24 | 28 | 33 | 99.99% | 17%, 34% |
| 5, **undisturbed** | 1,500; 1,000 | 6.0 | 9.2 | 8.3 | 8.8 | 15.5 | 99.34% | 3%, 14% |

Cells are the stressed node's quiet p99 in ms. After the first pair, the three machines that had lost most time were replaced. After the second, the one that had lost least became the stressed one.
Only the first wave ended within the run, after 111 s. The others were cut short at 115 or 80 s, so they have no cleanup.

## What it showed

- **A disk of its own cures the syncs.** Their p99 in the wave was 0.9 and 1.1 ms where the host was quiet, against about 4 on the shared disk, less its injected delay.
- **The first pair found a bug:** [one table's merges waited for another's threads](../86-threads-for-merges.md), until nodes refused writes. The other pairs have its fix.
- **The second pair's disks were too small.** With history, the files took 19 of 24 GB, and the filling ran into the measurement. Hence the smaller size.
- **The later misses follow one starved machine.** In pairs 3 and 5 nearly all refusals fell in the spells when its host took two to four of its eight cores.
- **In three zones a wave has one receiver,** and so goes at one node's least pace. That node ends with two thirds more load, which a real wave of one group in 120 would not give it. It was the slowest node at the end of pair 5.

The question should be asked again with the second poller, and with nodes that leave a limping peer.
