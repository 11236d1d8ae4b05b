# Results on many machines

**On separate machines Quillmark does not hold its 10 ms.** The virtual machines that were at hand mostly cannot hold it either: a program that does nothing but a write's
packets and syncs missed it in 33 of the 42 runs on five machines. In the runs that count as undisturbed, on five machines and on sixty, the stressed node's worst window was 10.2 to 21 ms, and 54 on full groups.
Throughput, failover and correctness did hold: sixty machines with 4.8 million groups served 400,000 writes a second, and no answer was wrong in any run.

All figures were measured on version 0.2, built for release, unless they say otherwise. None has the fixes of [its bugs](../bugs/README.md), and none has been repeated on this build.

| Aim | Measured | Verdict |
|---|---|---|
| Five machines: quiet p99 under 10 ms in every window of every undisturbed storm | 14.1 ms in the worst window of the one such storm in eleven | **missed** |
| Within 2 ms of the limit in the median pair | The worst window was 6.9 ms above it | **missed** |
| The same with TLS | 13.1 and 13.4 ms undisturbed; 5.5 ms above the limit, over ten pairs | **missed** |
| The same with full groups, and memory a fifth of the data | 54 ms undisturbed; 10.8 ms above the limit, over eight pairs | **missed** |
| The longest round trip between zones at which 10 ms holds | 10.2 ms with no delay added, in the one undisturbed storm | **none found** |
| Sixty machines: 400,000 writes/s with every answer right | 76.1 million answers in three storms, none wrong | met |
| Quiet p99 under 10 ms there | 14.1, 10.6 and 21 ms on the stressed node; 31, 42 and 37 over the cluster | **missed** |
| No needless election there | None | met |
| After a power cut, writes resume within 1 s | 474 ms | met |
| Back under 10 ms within 5 s of the machine's return | 43 ms, against 20 before the cut | **missed** |
| 100 small machines form a cluster, and lose nothing when ten fail | 300 nodes formed in 4 s; 273,700 accounts were read back, none wrong | met |

## How it was measured

The *storm* is the benchmark's [main scenario](results-on-one-machine.md#the-storm). Each node leads 80,000 groups and 6,667 quiet writes a second.
After a calm window, five groups on one node, the *stressed* node, are offered 150,000 writes a second, or 125,000 in version 0.2. Then a *wave* moves 2,000
replicas off that node, which cleans them up. The *limit* is [a program](../../docs/reference/benchmark.md#the-machines-limit) that makes a write's packets
and syncs at the same load, and does nothing else. A *pair* is a storm of about 30 s on a new cluster, and then 10 to 15 s of the limit.

A pair is *disturbed* if the limit's p99 reached 10 ms, a light probe saw a machine stand still, or the host stole 5% of the CPU time of the stressed machine or its load machine.
[That rule](../checks/disturbed-runs.md) was written before the first run, and never looks at the node. It does not look at the other nodes' hosts either.

The machines are virtual, on shared hosts, and their traffic goes through tunnels that use their own cores. A node had 8 cores, and
each leader had a load machine of its own. The hosts were crowded, perhaps partly by these very runs: they stole up to half of a machine's time, in spells of minutes.
The stressed machines and their load machines were picked from among those that lost least time in a short test beforehand. Nodes had default flags, but for a delay on deletion.

    quillmark node --cluster cluster.toml --id N --data DIR --insecure --inject-delete-delay 400ms
    quillmark init --cluster cluster.toml
    quillmark bench storm --short --scale 1 --cluster HOST:7100 --rate 400000 --duration 30s \
        --share I/60 --start-at UNIX_SECONDS --json share-I.json
    quillmark limit serve I a:7300 b:7300 c:7300 d:7300 e:7300 --data DIR --inject-fsync-delay 0s
    quillmark limit ask a:7300 --rate 6667           # One for each node, and a light probe with --rate 50.
    quillmark limit ask a:7300 --rate 60000 --hot    # On the stressed node.

## Five machines

Three sets of five ran side by side, and 39 of their 44 pairs were disturbed. Each cell is the stressed node's quiet p99 in ms: the median of the pairs, and then their range.
The *distance* is the median, over the pairs, of the worst window less the limit. [Every pair](../data/five-machines.csv) is in a data file.

| Storm | Pairs, and those disturbed | Limit | Calm | Hot | Wave | Cleanup | Distance |
|---|---|---|---|---|---|---|---|
| Plain | 11, 10 | 19 (7.8–35) | 14.2 (7.6–50) | 16 (7.9–262) | 17 (10.1–inf) | 24 (11.5–35) | 6.9 |
| TLS | 10, 8 | 18 (8.3–38) | 13.4 (9.5–26) | 17 (8.7–29) | 18 (10.4–45) | 16 (8.8–47) | 5.5 |
| Full groups | 10, 9 | 20 (8.4–43) | 19 (10.9–38) | 22 (12.2–60) | 34 (25–71) | 34 (21–54) | 10.8 |
| A client that ignores credits | 4, 4 | 14.2 (12.9–18) | | 16 (13.9–27) | 17 (13.8–74) | 35 (14.3–120) | 33 |
| Three zones | 6, 5 | 24 (8.1–36) | 16 (7.9–35) | 23 (8.6–37) | 28 (9.9–42) | 19 (7.8–38) | 3.6 |
| Three zones, 1 ms more on every round trip | 3, 3 | 19 (16–68) | 18 (13.1–42) | 22 (13.6–41) | 21 (14.5–44) | 20 (12.4–42) | -1.5 |

The hosts change between a storm and its limit, so the distance is itself noisy. These are the five pairs that were not disturbed. In each, the host of another node stole 16 to 35% of its time.

| Storm | Limit | Calm | Hot | Wave | Cleanup |
|---|---|---|---|---|---|
| Plain | 9.5 | 9.7 | 12.0 | 13.2 | 14.1 |
| TLS | 8.3 | 9.7 | 9.2 | 13.4 | 10.0 |
| TLS | 9.0 | 10.4 | 11.9 | 12.5 | 13.1 |
| Full groups | 8.5 | 10.9 | 12.2 | 41 | 54 |
| Three zones | 8.1 | 7.9 | 8.6 | 10.2 | 7.8 |

None of 121 million answers was wrong, and no election was needless. A calm write cost about 300 µs of CPU over all nodes, and 410 on full groups.

- **Missed writes.** Seven storms missed quiet writes: 33 to 578 in six, and 1,818 in one whose light probe stopped for 0.4 s. In each, some node's host stole a quarter of its time or more.
- **Hot groups** together got 3,000 to 62,000 writes a second. [The governor](../20-governor.md) slows them most where the promise is only just within reach.
- **Full groups.** A node held 3,000 replicas of 2 MiB, in 8 to 12 GiB of a disk with 24 free, with `--memory 1200MiB`. Those storms lasted 55 s. In the undisturbed one, the groups that stayed had a p99 of 12 to 18 ms.
  The 54 is of those that moved, some of them to a machine whose host stole a quarter of its time. In three storms some load began late, in one a load machine's record was lost, and two have no limit.
- **Zones.** Five nodes make zones of two, two and one, and the lone node holds a replica of every group. With no delay added, a round trip between these machines takes 1 to 3 ms. The delay was added to the client's too.

### On quieter hosts

The same kind of machine did better when its hosts were less crowded. The first row is a whole series. The others are the three storms [of a series of eight](../data/five-machines-governor.csv) that no crowded host or load machine spoiled, and so are the best case.

| Build | Pairs | Limit | Calm | Hot | Wave | Cleanup |
|---|---|---|---|---|---|---|
| 4530426, plain | 10 | 6.9 (4.9–9.3) | 8.3 (7.3–11.1) | 9.9 (8.6–13.9) | 11.6 (10.1–13.4) | 11.6 (9.9–13.2) |
| 3e4c7d7 | 2 | 23, 6.6 | 7.6, 6.7 | 8.2, 8.1 | 9.2, 8.5 | 9.7, 9.7 |
| The same, with the final governor | 1 | 6.5 | 7.8 | 8.2 | 8.7 | 7.8 |

So the later node can hold 10 ms on such machines, but three storms do not show that it reliably does. [The journal](five-machines.md) says where the time goes, and what did not help.
[Three hops](../45-three-hops.md) in place of four were built, and did not hold 10 ms either.

## Six machines, with full groups

**Version 0.3 misses the 10 ms here too.** Six nodes in three zones each had 8 cores and a disk, under 40,000 quiet writes and 1,500 cold scans a second.
One pair in five was undisturbed. Its limit was 6.0 ms, and the stressed node's p99 was 8.3 to 9.2 ms until the wave, and 15.5 in it. That wave served 99.3% of quiet writes, while another node's host starved it.
None of 80 million answers was wrong. [The journal](six-machines.md) has every pair, the method and the builds.

## Sixty machines

Three storms each stressed another machine, and each served 400,000 quiet writes a second. The limit ran on the same machines in sets of five. By the rule none of the pairs was disturbed,
but the median node lost 6 to 7% of its time to its host, and the worst lost half. Each cell is quiet p99 in ms on the stressed node, and then over the cluster. The [raw figures](../data/sixty-machines.csv) have more.

| Storm | Limit: stressed, median node, worst node | Calm | Hot | Wave | Cleanup | Quiet writes missed |
|---|---|---|---|---|---|---|
| 1 | 8.6, 13.9, 71 | 9.6, 29 | 14.1, 31 | 10.6, 30 | 10.4, 30 | 252 |
| 2 | 8.5, 12.7, 48 | 9.2, 33 | 9.0, 32 | 10.6, 36 | 9.5, 42 | 520 |
| 3 | 7.3, 12.9, 40 | 12.0, 36 | 18, 37 | 21, 35 | 20, 34 | 760 before the cut |

Each storm had about 12 million quiet writes. In the third, the stressed node's data was on a loop device, which can lose its power but syncs more slowly. All of that storm's missed writes were refused as busy,
by three nodes whose hosts stole 20 to 53% of their time. A calm write cost about 280 µs of CPU, and no node held more than 1.13 GiB. An earlier build (1e0d959) gave 23, 24 and 60 ms on the stressed node, and 24, 29 and 39 over the cluster.

**The power cut.** In the third storm all that the stressed machine sent was dropped, so that no peer got a reset, and 9 s later it lost its power. Its node was started again 11 s after it fell silent, and had loaded its replicas
3.5 s later. [The run's windows](../data/sixty-machines-power-cut.csv) were cut at these times afterwards. None of its groups' quiet writes was missed.

| Window | Its groups' p99 | Their longest gap | All other groups' p99 |
|---|---|---|---|
| The 13 s before | 20 | | 35 |
| The 4 s around the cut | 479 | 474 ms | 37 |
| Away, 8 s | 79 | | 32 |
| The first 5 s after its start | 39 | | 34 |
| The next 5 s | 43 | | 31 |
| The last 20 s | 39 | | 37 |

When the run ended, 30 s after that start, the node had taken no leadership back, and had finished none of its 2,000 deletions. A node is given no leaderships while it is catching up, which is the likely reason for the first.
Neither was looked into. Its groups were served meanwhile by other nodes, at about the cluster's p99.

## A hundred small machines

Each had one core and ran three nodes with `--workers 2 --memory 1GiB`, and each was a zone. There were 300,000 groups, and twenty of
the machines also sent 4,500 quiet writes a second. `init` returned 4 s after the last nodes started. Quiet p99 was 26 ms. There was no storm, and the limit was not run.

Ten machines were then cut off at once, lost their power, and were started again after 60 s. Meanwhile 3% of the writes were missed, about
as many as should fall on groups that had lost two replicas. The cluster was healthy 21 s after their return, and none of 674,730 answers and
273,700 accounts was wrong. The read-back is a sample of up to four accounts in every group. It began 6 s before the return, so some accounts were read from the survivors alone. This was [one run](../data/hundred-small-machines.csv).

## From outside

The hosts measured these, as a percentage of a machine, with tunnels and page cache, over about half a minute. The medians include the load machines, and about a dozen machines that did other work.
From inside, the stressed machine was 45 to 61% busy under the hot load on sixty. The small machines were not measured from outside.

| Run | CPU: median | Busiest | Memory: median |
|---|---|---|---|
| Sixty machines, first storm | 35 | 44, a load machine | 5 |
| Three sets of five, at various points of their pairs | 42 | At most 61 | 5 |

## Not measured

- **A real network and dedicated cores.** That 10 ms would hold there is an extrapolation from the runs on quiet hosts, and from [one machine](results-on-one-machine.md#the-storm).
- **A full node.** On sixty machines the groups were nearly empty, but for the wave's 200. No node has held 470 GiB, and the five held half of what their disks could.
- **Long storms.** These ended before cleanup did.
- **1,000 machines.** Version 0.1 [ran on 640](first-runs-at-scale.md#640-small-machines).
