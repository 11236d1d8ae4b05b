# Separate machines, on the final write path of 0.4

**The questions,** written before any run. One machine of 32 cores cannot answer them, because its nodes share their cores and one disk, and it cannot lose unsynced writes.
Every answer is checked, and [the usual rule](../checks/disturbed-runs.md) says which runs the hosts disturbed.

| Question | Target | The least that can tell |
|---|---|---|
| 1. Does the storm hold on full groups with imported balances, and six times more data than memory, when each node has its own cores and disk? | 99.99% served. The worst window is within 2 ms of the limit, and under 10 ms wherever the limit is under 8. | Six nodes of 8 cores, [as before](six-machines.md), and one load machine |
| 2. Do the store, which now reuses its table files, and the log lose nothing in power cuts under payments? | Forty cuts, some of every node, with no promise broken in the verifier's record | Five nodes of 4 cores, and one machine for the verifier |
| 3. Do twelve nodes carry 400,000 writes a second with one down? Do they carry 100,000 payments a second? | All served | Twelve nodes of 8 cores, [as before](twelve-machines.md), and the load machines |
| 4. Does the whole cluster work, with the storm on one node, and where does its time go? | 400,000 writes a second on 60 nodes of 240,000 replicas, with p99 under 10 ms | Sixty nodes of 8 cores, since [4 cores left no slack](sixty-machines-0.4.md), and the load machines |
| 5. Do 1,000 nodes lose and regain a zone with no deadline of 2 s missed? | None missed | Eight nodes to a machine of 3 cores, [as before](thousand-nodes.md), and one load machine |

The first run of question 1 collapsed with filters missing from memory. That raised a sixth question: does the same storm hold with twice the memory?
The second attempt was spoilt by a fault of the script. So it is asked again, beside a seventh: do the changes to admission and to the pace of moves cure the collapse?

The first run of question 5 stopped the cluster, and its answers could not be read back. An eighth question follows: is one zone lost and regained in time if the metadata group's five members have machines of their own?

## The answers

| Question | Answer |
|---|---|
| 1. [Full groups](#full-groups-on-six-machines) | **No.** With the scenario's memory the wave collapses the cluster to 31% served. With twice the memory it ends, with 97.5% served. |
| 2. [Power cuts](#power-cuts) | **Nothing was lost** in 43 cuts. The verifier made one report, which its record shows to be a false alarm. |
| 3. [Twelve nodes](#twelve-nodes) | **No** for the writes, of which 73% were served. **Yes** for 100,000 payments a second. |
| 4. [Sixty nodes](#sixty-nodes) | It works, and serves 99.93 to 99.98%. **It misses 10 ms,** and so does the limit. |
| 5. [A thousand nodes](#a-thousand-nodes) | **No.** A zone's return missed 741 deadlines in the better run. In the worse one, a second loss stopped the cluster for minutes. |

No answer that was checked was wrong. Two runs were not read back, and are marked so.

All machines were virtual, on shared hosts, and their traffic went through tunnels that use their own cores. Their speeds vary by machine and by the minute.
**Every timed run was disturbed,** by the usual rule without its light probe, since the limit's p99 was over 10 ms or was not taken. So nothing here says whether 10 ms holds on dedicated cores.
The *first* build is 38db32a7, optimised by a profile. The *second* has [entry 340's](../340-probing-at-short-delays.md) change to admission, and no profile.
Nodes ran without root's privileges, and with no delay added to syncs. A refused write was not retried unless that is said, and counts as infinitely slow.

## Full groups on six machines

This is `storm-full` with 6,000 groups, so each node had 3,000 replicas and 16 GB of files. The loads were 40,000 quiet writes and 3,000 cold reads a second. There were no zones, so the wave had five receivers.
Nodes were restarted after the filling, under a cgroup a third larger than `--memory`. Cells give the share of all quiet writes that were served, and the stressed node's p99 in ms.

| Run | `--memory` | Limit's p99 | Calm | Reads | Hot | Wave | The wave's length | Stolen from the stressed machine |
|---|---|---|---|---|---|---|---|---|
| 1, first build | 768 MiB | 13 | 100%, 15 | 99.9%, 31 | 95%, inf | **31%, inf** | Not over after 235 s | 0 to 11% |
| 3, second build | 768 MiB | 62 | 100%, 62 | 99.96%, 30 | 83%, inf | Not begun | | 5 to 46% |
| 3 again, with no reads | 768 MiB | | 99.96%, 119 | | 99.99%, 108 | **44%, inf** | Not over after 90 s | 16 to 40% |
| 4, second build | 1,536 MiB | 45 | 99.9%, 119 | 99.7%, 97 | 98.7%, inf | 97.5%, inf | 70 s | 30 to 41% |

In run 3 the rebalancer had moved replicas since the benchmark read the map, so its first wave was refused. Its stores were then given a new load on new accounts, which were not imported.
Runs 3 and 4 were filled with 1,536 MiB, and ran side by side on different machines. Run 1 took 16 minutes to fill, and served only 45 to 80% for the first 25 s after that, while its nodes were restarted in turn.

**The collapse is a lack of memory for filters** ([bug 881](../bugs/881-a-wave-evicts-the-filters.md)). A node of 768 MiB holds its 130 MB of filters only by [borrowing](../290-lending-memory.md).
The hot load or a wave makes the process grow, and the loan is called in. These are the wave's receivers:

| | Calm, 768 MiB | Wave, 768 MiB | Wave, 1,536 MiB |
|---|---|---|---|
| Filters not in memory, MB | Not sampled; none when idle | 60 to 90 | None |
| Block cache, MB, beside 120 of indexes | | 8 to 18 | 210 |
| Lookups in RocksDB a second | 300 to 900 | 19,000 to 30,000 | 1,400 to 1,900, with the cold reads |
| Threads waiting for a core | 1 to 3 | 15 to 24 | 5 |

The moves then slow to a few a second on each node, so the wave goes on and the loan never returns. In run 1 merges also fell behind, until one store had 45 runs and stalled, and one disk was full for 3 s.
It is not known which part of the node takes the 60 to 100 MB during a wave. The 2.5% that run 4 missed were mostly on the stressed node, whose host took a third of its time.

**Run 2 was spoilt, and left something unexplained.** Its script started nodes before their old processes had ended, so all six were down for four minutes, amid the import. They came back 8 s apart, with 1,536 MiB, and sent each other many snapshots.
The import then finished, but **a steady 13% of quiet writes were missed for the next five minutes,** and a sparse wave did not end in three. For most of that time the first node logged no entries and only merged, with 4 to 8 GB free.
The nodes were stopped before the accounts were read back, so the run has no record and no check. It was not repeated.

Large writes that wait for their turn count as slow quiet requests. So during the filling the hot share stayed at its least, which by the code also holds merges to 42% of their pace. That may be why filling is slow, and was not tested.

## Power cuts

Five nodes of 4 cores ran the first build [as before](power-cuts-under-payments.md#the-method), with no migration. There were 43 cuts, 5 to 14 s apart: 17 of all five nodes, 12 of three, 5 of two and 9 of one.
After all 140 restarts a file that had never been synced was empty. At 98 of them the node had a table open for writing, and before 129 it had reused table files since its last start.

| Postings that ran | Payments acknowledged | Payments of unknown outcome that ran; that did not | Trial balances | Removals | Errors in the nodes' logs |
|---|---|---|---|---|---|
| 667,698 | 38,750 | 1,622; 22,230 | 153 | 1,370 | None |

Eighteen of the verifier's nineteen promises held. It failed the run on `Commands`, because `status` kept succeeding while one group answered nobody for 15.8 s. That is the report which the earlier run left unexplained.
This time the record was read. The group was asked only in the two seconds after each of two cuts of its majority, and **not at all for the 11.8 s between them.** So the record shows two short outages, and no long one.
The check was left as it is. These disks tear no block, and any sync saves every rename, so a missing sync of a directory would not show.

## Twelve nodes

There were 960,000 nearly empty groups in three zones, and six load machines. One node was killed after 12 s, and the failover's window is the next 8 s.

| Offered a second | Admission | Served, %: by twelve, in the failover, by eleven | Median with eleven, ms | Limit's p99 on the median node, ms | Stolen from the median and the worst node, % |
|---|---|---|---|---|---|
| 400,000 | First build | 65, 61, 67 | 35 | 67 | 4, 38 |
| 400,000 | Second build, with the old rule | 76, 51, 67 | 24 | | 6, 38 |
| 400,000 | Second build | 88, 65, 73 | 71 | | 3, 41 |
| 300,000 | Second build, with the old rule | 91, 76, 76 | 30 | 24 | 10, 52 |
| 300,000 | Second build | 98, 98, 95 | 19 | 24 | 6, 34 |

The first row had other machines than the rest. Three more runs were lost, because load machines began before the cluster had formed.
That is worse than [version 0.3's 87 to 89%](twelve-machines.md), whose worst host took 12 to 17%. The two were not run on the same machines, so a regression is not ruled out.
The runs found [bug 880](../bugs/880-refusals-with-idle-cores.md). With its fix, the median machine at 400,000 was 16% idle, and those that lost a third of their time fell behind.

**Payments.** The first build ran on the first row's machines, with all twelve nodes, 500,000 wallets, five merchants and one fee account, and no quiet load. Calls were retried for 2 s. The median node lost 7% of its time, and the worst 27%.

| Offered a second | Served | Median and p99, ms | CPU for a payment over all nodes, µs | The median machine was idle |
|---|---|---|---|---|
| 50,000 for 10 s | All | 22, 101 | 421 | 45% |
| 100,000 for 25 s | All | 36, 176 in the last 20 s | 292 | 41% |

## Sixty nodes

Sixty nodes of 8 cores held 4.8 million groups in three zones, **nearly empty** but for the wave's 200. Sixteen machines sent 400,000 quiet writes a second. Nodes had `--keep-hot-groups --inject-delete-delay 400ms`.
The *limit* is `quillmark limit` in twelve sets of five, for 8 s after each storm, at the same quiet rate and with 60,000 hot writes a second on the stressed machine. [The raw figures](../data/separate-machines-0.4-sixty.csv) are by node and window.

### Where the time goes

This is storm 2, the only one whose load all began in time. Three figures in a cell are for half of the nodes, 90% of them, and the last.
Shares of time are the median machine's, in percent of its eight cores. The tunnel's is part of the two before it. *Queued* is how many of the node's threads were waiting for a core, on average.

| Phase or window | Limit | Measured over the nodes | On the stressed node | Computing | Kernel | Tunnel | Waiting for the disk | Stolen | Idle | Queued |
|---|---|---|---|---|---|---|---|---|---|---|
| Bootstrap | Under 0.1 s | 2.3, 2.6, 10.5 s | | 8 | 10 | 1 | 0 | 2 | 78 | 0.9 |
| First write to every group | 0.2 s | 1.3, 2.2, 6.6 s | | 29 | 23 | 4 | 3 | 9 | 34 | 1.4 |
| Calm, p50 | 4.7, 7.8, 15 ms | 7.1, 13, 37 ms | 5.4 ms | 12 | 21 | 6 | 5 | 11 | 47 | 0.1 |
| Calm, p99 | 19, 38, 106 ms | 18, 79, 186 ms | 14 ms | | | | | | | |
| Hot, p50 | The same | 7.4, 13, 37 ms | 7.3 ms | 13 | 21 | 6 | 5 | 10 | 47 | 0.2 |
| Hot, p99 | | 21, 64, inf | 18 ms | | | | | | | |
| Wave, p50 | The same | 7.2, 15, 30 ms | 7.4 ms | 14 | 22 | 6 | 5 | 10 | 47 | 0.2 |
| Wave, p99 | | 17, 70, 127 ms | 23 ms | | | | | | | |
| Cleanup, p50 | The same | 6.7, 11, 25 ms | 6.7 ms | 13 | 21 | 6 | 5 | 8 | 51 | 0.1 |
| Cleanup, p99 | | 20, 64, 139 ms | 20 ms | | | | | | | |
| The 2,000 removals, with the stressed machine's shares | Not counted | | About 3, about 6, 7.6 s | 29 | 32 | 8 | 4 | 2 | 34 | 2.1 |
| The limit itself | | | p50 7, p99 20 ms | 2 | 19 | 5 | 4 | 7 | 67 | |

The bootstrap runs from `init` until a node has loaded its replicas, and its limit is an estimate of ten writes in a row. The first write's limit is 80,000 writes for each leader, 2,048 at a time, at 4.7 ms each. No storm lasted until the end of cleanup.

**The median node is at 1.5 times the limit for a typical write, and level with it at p99.** The machines mostly wait, and for each other. Of a calm write's 5.4 ms on the stressed node, 3.6 were inside it, and 1.8 on the way from the client and back.
Inside, the medians were 0.01 ms for the run queue, 0.45 for the log and 0.08 for the reply. That leaves about 3 ms for a follower's answer, of which a round trip through the tunnels takes about 2. A calm write cost 206 µs of CPU over all nodes, and the largest node held 1.2 GiB.

**The last nodes were last because their hosts took their time.** They had no more work than the rest. The two slowest in the first write had lost 61 and 52%. These are all windows of storm 2, by what a node's machine or its load machine lost:

| Stolen | Windows of nodes | Median p50, ms | Median p99, ms | Writes missed |
|---|---|---|---|---|
| Under 5% | 25 | 5.6 | 12 | None |
| 5 to 15% | 87 | 6.3 | 15 | None |
| 15 to 30% | 89 | 8.1 | 22 | 0.008% |
| Over 30% | 39 | 15 | 67 | 0.11% |

What stands in the way of 10 ms here is the hosts and the tunnels. No starved node collapsed, as [some did on 4 cores](sixty-machines-0.4.md). The machines are twice as large, so that gain is not shown to be the code's.

### Every storm

| Storm | Served | Stressed p99, ms: calm, hot, wave, cleanup | Median node's p99, ms | Limit's p99: stressed, median node | Hot writes a second in the wave | Removals, s | Stolen: the stressed machine, the median, the worst |
|---|---|---|---|---|---|---|---|
| 1, second build | 99.93% | 15, 25, **55, 86** | 20, 20, 19, 19 | 105, 16 | 47,800 | 8.6 | 2 to 7, 12, 56% |
| 2, second build | 99.98% | 14, 18, 23, 20 | 18, 21, 17, 20 | 20, 19 | 41,600 | 7.6 | 2 to 4, 10, 61% |
| 3, first build | 99.97% | None, 20, 21, 16 | 20, 17, 20, 20 | 20, 20 | 39,700 | 7.2 | 3 to 5, 10, 59% |

The stressed node served every quiet write, and 92 million answers were checked. Its own load began 9 s late in storm 1, as did one other node's by 7 s, and 17 s late in storm 3. Those seconds are not counted as missed.
In storm 1 its load machine lost 19 to 31%. Storms 2 and 3 used a stressed machine and a load machine that had lost little, which favours them.

## A thousand nodes

The second build ran [as before](thousand-nodes.md), with eight nodes to a machine of 3 cores, 300,000 groups, 3,000 writes and 1,000 payments and transfers a second, and retries for 2 s. The limit was not run.
One zone was cut off, lost its power 15 s later, and was started after 15 more. In the second run the five members of the metadata group had machines of 8 cores to themselves. The hosts also took less then, so the two causes are not told apart.

| | Members on shared machines | Members on their own |
|---|---|---|
| Stolen in the calm: the median machine, 90%, the worst | 6, 41, 70% | 2, 18, 59% |
| `cluster wait` after `init`, s | 42, and 65 from the first start | 31 |
| Quiet p99 in the calm, ms | About 85 | 39 |
| While the zone was away | A few writes a second missed, and **half of the payments and transfers were late or missed** | No deadline missed |
| At its return | **It was not back after 35 s,** and the other machines were 73% busy | **741 deadlines missed,** 690 of them in 4 s. It was back within 35 s. |
| The loss of another zone, 35 s after that return | **The cluster stopped** | Not tried |
| Answers | **Not read back,** and the figures are from the progress lines | 777,772 checked, and none wrong |

In the first run the second zone was started again after 25 s, and most writes were soon served, slowly. But 150 s later the metadata group still could not serve, nor could 27,602 other groups, and the first zone's nodes still waited to be let in.
Every group could serve when next seen, 170 s after that, just after the second zone had been stopped in order to start it one machine a second. The cluster may have recovered unaided in between. This is [bug 882](../bugs/882-a-zone-of-a-thousand-returns-slowly.md).

Forming took 12 and 16 s in version 0.3, on other hosts, so it may have become slower. That was not traced.
