# Where the time goes on sixty machines in 0.4

**The question,** written before any run. The main job is 400,000 quiet writes a second on 60 nodes of 240,000 replicas, with the storm on one of them. One machine cannot hold that.
How far is 0.4 from the least time that such machines allow, where does the rest go, and why are the slowest machines slowest? At what rate does the cluster begin to refuse, and what does a node's death cost at the full rate?

**The least that can tell.** Sixty machines of 4 cores in three zones, and as few load machines as can time that load.

## The answer

**On these machines 0.4 misses the 10 ms by far, and serves only 97 to 98% of the 400,000.** The limit misses the 10 ms too, with a p99 of 20 to 23 ms on the median node.
There a calm write took 1.5 to 2 times the limit at the median, and 1.7 to 2.4 times at p99. The cluster's own p99 is infinite, because a few nodes whose hosts starved them collapsed, where the limit only slowed down.
None of 254 million answers in seven runs was wrong. By [the usual rule](../checks/disturbed-runs.md), without its light probe, every storm was disturbed, so nothing here says whether 10 ms holds on dedicated cores.

## How it was run

The build was b4e36bf9, for release. The size was full in nodes, groups and rate: 60 nodes, 4.8 million groups and three zones, with no delay added between zones or to syncs. **The groups were nearly empty,** but for the wave's 200.
Each node had a virtual machine of 4 cores and 16 GiB, whose traffic went through a tunnel on those cores. Their speeds vary from run to run, and from machine to machine. Version 0.2 had [larger machines](results-on-many-machines.md#sixty-machines), so the two cannot be compared.

Nodes ran without root's privileges, and with `--insecure --keep-hot-groups --inject-delete-delay 400ms`. Each leader had a share of the load with one sender, on 16 load machines. A refused write was not retried, and counts as infinitely slow.
Each run had a new cluster on the same machines. Storms 2 to 4 and the last storm stressed machines that had lost little time to their hosts in storm 1, which favours the stressed node.

The *limit* is `quillmark limit` in twelve sets of five at once, for 10 s after each storm, at the same quiet rate and with 60,000 hot writes a second on the stressed machine. After storm 2 it had `--interval 500us`, which gained nothing.
Every machine's kernel counters were read once a second. The raw figures are [by node and window](../data/sixty-machines-0.4.csv) and [by node and phase](../data/sixty-machines-0.4-phases.csv).

## The table

This is storm 4, the best of four on the stressed node, and one that neither began late nor was scraped for metrics. The others follow. Three figures in a cell are for half of the nodes, 90% of them, and the last.
The shares of time are the median machine's, in percent of its four cores, so they need not add up to 100. The tunnel's share is part of computing and of the kernel's. *Queued* is how many of the node's threads were waiting for a core, on average.

| Phase or window | Limit | Measured over the nodes | On the stressed node | Computing | Kernel | Tunnel | Waiting for the disk | Stolen by the host | Idle | Queued |
|---|---|---|---|---|---|---|---|---|---|---|
| Founding | Under 0.1 s | 2.0, 3.0, 3.9 s | | 15 | 16 | 2 | 0 | 2 | 57 | 1.5 |
| First write to every group | 0.3 s | 2.7, 3.6, 5.1 s | | 42 | 26 | 8 | 2 | 3 | 20 | 2.0 |
| Calm, p50 | 6.5, 17, 32 ms | 10.1, 43, 303 ms | 8.0 ms | 25 | 30 | 9 | 4 | 6 | 29 | 0.9 |
| Calm, p99 | 20, 57, 201 ms | 34, inf, inf | 18 ms | | | | | | | |
| Hot, p50 | The same | 10.8, 36, 154 ms | 12.5 ms | 26 | 30 | 9 | 3 | 6 | 30 | 0.9 |
| Hot, p99 | | 35, inf, inf | 35 ms | | | | | | | |
| Wave, p50 | The same | 11.8, 38, 178 ms | 12.3 ms | 27 | 30 | 9 | 4 | 6 | 27 | 1.2 |
| Wave, p99 | | 39, inf, inf | 39 ms | | | | | | | |
| Cleanup, p50 | The same | 11.5, 38, 786 ms | 9.7 ms | 28 | 30 | 9 | 3 | 6 | 28 | 1.3 |
| Cleanup, p99 | | 44, inf, inf | 38 ms | | | | | | | |
| The wave's 2,000 removals, with the stressed machine's shares | Not counted | | 4.6, 8.6, 11.2 s | 34 | 34 | 10 | 3 | 1 | 29 | 1.7 |
| The limit itself | | | p50 15.5, p99 56 ms | 4 | 32 | 11 | 7 | 13 | 42 | |

- **Founding** runs from the start of `init` until a node has loaded its 240,000 replicas. Its limit is an estimate, of ten writes in a row. Its shares cover the first 3 s, part of which the median node spent idle.
- **The first write's** limit is calculated: 80,000 writes for each leader, 2,048 at a time, at the limit's 6.5 ms. It leaves out the CPU, which is what the phase waited for. Its shares are of each machine's busiest 2 s.
- **One node makes all the removals,** so that row is for half of them, 90% and all. The first two were sampled every 2 s, and may be that much too late.
- **The limit on the stressed machine was slower than the node.** It served 60,000 hot writes where the node served 16,000, and it ran later. Its p99 there ranged from 9 to 56 ms over the four storms, so only the median node's limit is steady enough to use.

A calm write cost 204 µs of CPU over all nodes, and one of the limit's 72. On the median machine the disk was busy for 35% of the time, with 30 to 37 MB/s. On the stressed node in the calm, the lanes took 0.8 of its 1.2 cores, the log 0.2 and compaction 0.1.
In storm 2 the median node had both of its two lanes open, and its mean waits in the calm were these, in ms: run queue 0.2, log 0.9 with a sync of 0.5, peer link 0.5, apply 0.7 and reply 0.3.
From arrival to reply took 11. **That leaves about 8 ms, three quarters of the time, for the wait for a follower's answer.** It is found by subtraction, and includes two trips through the tunnels and the follower's own waits. The node has no stage that divides that further.

## Every run

| Run, in order | Served | Stressed p99, ms: calm, hot, wave, cleanup | Median node's p99, ms | Limit's p99: stressed, median node | Hot writes/s in the wave | Founding, s | First write, s | Removals, s | Largest node, GiB |
|---|---|---|---|---|---|---|---|---|---|
| Storm 1, 110 s | 96.9% | 102, 83, 121, 135 | 53, 54, 63, 76 | 45, 23 | 7,400 | 2.0, 3.7, 5.6 | 3.3, 5.4, 21.5 | 5.8, 7.8, 8.5 | 5.5 |
| Storm 2, 100 s | 96.6% | 34, 86, 72, 91 | 46, 59, 56, 72 | 40, 23 | 37,700 | 2.2, 3.8, 4.6 | 3.0, 4.6, 7.7 | 4.7, 8.7, 10.5 | 3.8 |
| A kill, 65 s | 98.8% | See below | 39 to 56 | | | 2.0, 3.1, 4.9 | 3.4, 4.7, 9.6 | | 1.5 |
| Storm 3, 100 s | 98.3% | inf, inf, inf, not reached | 57, 43, 58 | 9.3, 22 | 9,700 | 1.9, 2.9, 4.8 | 3.2, 5.0, 24.7 | 6.5, 19, about 80 | 3.9 |
| Calm at 800,000, 20 s | 85.5% | inf | inf | | | 1.9, 2.7, 4.8 | 2.9, 5.3, 9.4 | | 2.8 |
| Storm 4, 45 s | 97.9% | 18, 35, 39, 38 | 34, 35, 39, 44 | 56, 20 | 15,700 | 2.0, 3.0, 3.9 | 2.7, 3.6, 5.1 | 4.6, 8.6, 11.2 | 2.7 |
| A storm at 200,000, 40 s | 99.97% | 37, 55, 46, 52 | 33, 44, 36, 27 | 38, 17 | 32,800 | 1.9, 3.2, 5.4 | 3.0, 4.2, 9.3 | 4.0, 8.1, 9.0 | 1.7 |

- **Refusals begin below the full rate.** The starved nodes refused a little at 200,000. At 800,000 the cluster served 683,000, most nodes missed over 1%, and the median machine was 16% idle. No higher rate was tried.
- **The kill cost little.** A node was killed at 400,000 writes a second, so its peers got resets. Its groups' longest gap was 108 ms, their p99 over 4 s was 236 ms, and none of their writes was missed.
  It was started again after 20 s, loaded its replicas in 4 s, and led all 80,000 groups within 27 s of that start.
- **Cleanup was seen to end only in storm 3,** about 125 s after the wave began, and over a minute after the load had ended. The injected delay accounts for 80 s. In storms 1 and 2 all 2,000 were still pending after 147 s. The other storms were too short.
- **Storm 3 went wrong.** Its stressed machine lost up to 63% of its time while it was filled, so that node's load began 37 s late, and is not counted as missed. Then a peer collapsed, and the wave did not end until the load had.
- **Storm 1's check is incomplete.** The nodes were stopped by mistake while it read back, and 351,221 accounts went unread. The other runs read back every account that they chose, and settled every unknown outcome.
- **Scraping disturbed four runs.** Storm 1 scraped each node every second, and storm 2, the kill and the run at 800,000 did so every 8 s. A scrape starts a survey of the cluster, which took about a tenth of a core on a node. Under load most scrapes waited out their 2 s for it.

## Why the last ones were last

**They had slower machines, and no more work than the rest.** In the calm of storm 4 the host stole 6% of the median machine's time, 38% at the 90th percentile, and 60% at worst. Most of the last nodes of the first write had lost a quarter to two thirds of theirs.
These are the calm windows of storms 1, 2 and 4, by the time stolen from a node's machine or its load machine, whichever lost more:

| Stolen | Nodes | Median p50, ms | Median p99, ms | Writes missed |
|---|---|---|---|---|
| Under 5% | 19 | 7.6 | 29 | Under 0.01% |
| 5 to 15% | 39 | 10.2 | 35 | 0.03% |
| 15 to 30% | 60 | 11.9 | 37 | 0.25% |
| Over 30% | 62 | 26 | 103 | 5.3% |

In each storm at the full rate, six leaders had 83 to 91% of the missed writes. The load machines were starved too, and sent 4 to 8 ms late at p99, or 24 in storm 3 and 37 at 800,000. That is part of every latency here.

## What stands in the way

1. **A starved node collapses, and cannot hand over its groups.** This is a metastable failure: falling behind makes more work. In storm 2 one node was found to limp, and gave up only 6,000 of its leaderships in the next 40 s.
   Meanwhile it woke nearly five times as many parked replicas as before, read twice the mail, and grew from 1.5 to 2.8 GiB. It was rid of its groups 50 s after the load ended. Another took 100 s to give them up, and reached 3.8 GiB.
   In storm 3 the side links to such a node were hung up every 10 s, because their messages "got no answer". The first node's workers waited for a core seven times as long as they ran, so a likely cause is that handovers starve behind the lanes. That was not tested.
2. **Admission refuses a modest load on a slow node.** Most refusals of quiet writes had the reason `heavy_connection`, as [on twelve machines](twelve-machines.md). The starved nodes' windows were often down from 7,168 requests to 448, which 6,667 writes a second fill at a latency of 67 ms.
   When the delay comes from the host or from followers, refusing a leader's writes may not shorten it. A larger least window was not tried.
3. **A write needs too much of a small machine.** The median machine was under 30% idle in the calm, so a host that takes a third leaves it no slack. Halving the rate took the node only from 1.3 cores to 0.9, and left its 7,000 packets a second and the kernel's share nearly as they were.
   About 0.4 cores thus go to rounds, syncs and packets whatever the load, if the cost is linear. Larger batches when cores are scarce are the thing to try.
