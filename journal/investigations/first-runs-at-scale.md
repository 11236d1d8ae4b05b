# Version 0.1 on many machines

**Status:** superseded by [docs/scale.md](results-on-many-machines.md). These runs used an easier workload, with one account in each group, and commands that have since changed.

| Aim | Measured | |
|---|---|---|
| A node's connections, threads, heartbeats, memory and idle CPU do not grow with the cluster | The same at 15, 60 and 200 nodes | met |
| 60 machines, 4.8 million groups, 400,000 writes/s, a storm of 5 minutes, every answer right | 180,901,658 answers, none wrong | met |
| Quiet p99 under 10 ms in that storm, over the cluster | 10.4 to 11.6 ms, on a floor of 7.2 to 8.1 | **missed** |
| The same on the stressed node | 11.3 to 23.8 ms, on a floor of 9.0 to 20.0 | **missed** |
| No needless elections | 1,661 before the power cut, in three bursts | **missed** |
| A gap of at most 1 s after a power cut | 512 ms, and no quiet write missed | met |
| CPU per write at 60 nodes within 10% of that at 15 | 342 µs against 337 | met |
| 1,000 small machines | 640 were run, with 1,920 nodes | **not run** |
| They form within 2 minutes | 21 s | met at 640 |
| No acknowledged write is lost when 10 fail and 10 are cut off | None, with all 2,880,000 accounts read back | met at 640 |

The most that held 10 ms over the whole cluster was 400,000 writes/s on 60 machines without the storm (9.5 ms), and
100,000 on 15 with it (8.8 ms at worst, in one run of two). **No run on separate machines held it on the stressed
node through the wave.**

## The machines, and their floor

They are virtual, on shared hosts, with 4 GiB for each core and 8 GiB of disk for data. Their traffic goes through
tunnels that use their own cores. Processors differ by up to a factor of two, and each run got other machines,
so a difference between two runs says little. No delay was added to syncs. TLS was off.

The *floor* is the p99 of `bare_path`, a trivial program since replaced by [`quillmark limit`](../../docs/reference/benchmark.md#the-machines-limit), that makes a write's four hops
and one sync. It ran from every load machine, beside the load, about 50 times a second (10 to 13 on small machines).
Its followers are the next two machines, not the leader's real peers. The load's own packets raise it, so it is
the floor for this design at this rate, not for any design: with no load it was 3.4 to 5.8 ms on the large
machines. On the stressed node a short window has only some hundreds of its samples.

Times are in ms. A miss is a write that was refused or took over 1 s, and counts as infinitely slow. The nodes also had
`--linger 1ms`, a flag that [the beat](../21-beat.md) has since replaced.

    quillmark node --cluster cluster.toml --id N --data DIR --insecure --inject-delete-delay 400ms
    quillmark init --cluster cluster.toml    # Once, from any machine.
    quillmark bench target.toml --cluster storeN:7100 --rate 400000 --duration 385s \
        --share I/60 --start-at UNIX_SECONDS --json share-I.json
    bare_path serve 7300 DIR/bare
    bare_path ask 395 47 store1:7300 store2:7300 store3:7300

`target.toml` is `storm.toml` with its thresholds, a calm of 30 s, a hot window of 10 s, and these lines. The
load `warm` had a window of its own at 60 machines only.

    warm_up = "10s"
    cluster.memory_mib = 1024         # With the next line, now `fill_bytes`: 1 GiB of old entries on each node.
    cluster.data_times_memory = 1
    loads.hot.keep_entries = 100_000  # Or the hot groups would fill the disk.
    loads.warm = { set = "merchants", pace.per_second = 35_000, keep_entries = 100_000, senders = 2 }

Faults were caused from outside, and the last window was cut at their times afterwards.

## One machine: what grows with the cluster

At 58fab04, on 32 cores that were busy with other work, with 1,000 groups for each node, all written to.
One run each, sampled over 20 idle seconds. Each cell is the median node, then the highest.

| Nodes | Formed in | Sockets | Threads | Control messages/s | Resident MiB | Idle % of a core | Metadata group writes: idle; to move 100 replicas |
|---|---|---|---|---|---|---|---|
| 15 | 0.7 s | 18, 23 | 60, 60 | 60, 91 | 81, 134 | 1.1, 1.6 | 0; 3 |
| 60 | 1.9 s | 18, 27 | 60, 60 | 60, 100 | 91, 132 | 1.1, 1.8 | 0; 3 |
| 200 | 5.1 s | 18, 27 | 60, 60 | 60, 100 | 69, 130 | 1.1, 1.7 | 0; 3 |

Nothing grows. A node has six peers, and a member of the metadata group up to four more. The planner alone, at 1,000
nodes and 80 million groups, bootstraps a map of 305 kB in 101 ms; see [journal/24-placement.md](../24-placement.md).
Scattered moves grow the map, up to one span for each group. A client of such a cluster should ask `GetMap` for pages;
see [journal/25-map-in-pages.md](../25-map-in-pages.md).

## 15 machines

Fifteen nodes of 8 cores held 1.2 million groups and took 100,000 writes/s. Each leader had a load machine of 2 cores,
and the stressed one of 8. The earlier runs that settled linger and peers are in [journal/superseded/linger.md](../superseded/linger.md).
Each cell is quiet p99, with the floor in brackets.

| Run | Groups | Calm | Hot | Wave | Cleanup | CPU µs/write, calm | Needless elections | Answers, none wrong |
|---|---|---|---|---|---|---|---|---|
| 58fab04 | all | 7.4 (5.1) | 7.8 (5.6) | 8.8 (6.2) | 8.2 (5.6) | 302 | 119 | 24,131,020 |
| | stressed | 7.0 (4.7) | 9.6 (7.2) | 42.5 (33.3) | 10.8 (6.8) | | | |
| d530415 | all | 9.1 (6.5) | 10.2 (7.4) | 10.6 (7.2) | 11.4 (8.0) | 337 | 729 | 15,117,990 |
| | stressed | 7.5 (4.9) | 10.0 (6.5) | 30.2 (16.6) | 16.9 (11.7) | | | |
| Again, with 35,000 hot writes/s offered for 125,000: not saturated | all | 9.7 (6.6) | 8.8 (6.1) | 10.8 (8.3) | 9.6 (7.3) | 359 | 0 | 9,967,009 |
| | stressed | 8.6 (5.4) | 9.5 (5.2) | 10.9 (6.0) | 8.8 (4.9) | | | |

The last two shared their machines, and ended before cleanup did. A node sent 13,100 to 13,500 packets a second in the
calm, two for each write that it led. The first run ended with a power cut like the one below: no quiet write was
missed, and the stressed groups' p99.9 was 520 ms. For about 6 s after that node's return their p99 was 450 to 580 ms.

## 60 machines

One run, at d530415. Sixty nodes of 8 cores held 4.8 million groups, all written to, with 60 load machines as above.
The cluster formed in 3.5 s. Every window served 400,000 quiet writes/s, and the storm lasted 303 s before the cut.

| Window | Seconds | All: p50, p99, p99.9 | Floor | Stressed: p50, p99, p99.9 | Floor | Missed | Least hot group, writes/s | CPU µs/write |
|---|---|---|---|---|---|---|---|---|
| calm | 30 | 4.5, **9.5**, 16.6 | 7.1 | 4.6, **10.5**, 117 | 7.0 | 0 | | 342 |
| warm | 20 | 4.7, **10.1**, 24.8 | 7.4 | 5.3, **10.1**, 15.0 | 7.9 | 0 | 6,978 | 329 |
| hot | 10 | 4.7, **10.6**, 16.3 | 7.9 | 5.7, **11.3**, 15.6 | 9.0 | 0 | 7,809 | 328 |
| wave | 12 | 4.7, **11.6**, 20.5 | 8.1 | 6.4, **14.2**, 19.7 | 10.5 | 0 | 3,548 | 356 |
| cleanup | 74 | 4.7, **10.5**, 21.5 | 7.4 | 6.2, **13.4**, 19.2 | 9.6 | 0 | 3,667 | 353 |
| hot, after cleanup | 207 | 4.7, **10.4**, 36.9 | 7.2 | 5.7, **23.8**, 100 | 20.0 | 307 | 9,188 | 335 |

    whole run (385.0 s): p99 23.30 stressed, 10.37 all; stressed p99.9 167.94, worst second 548.86; hot 32683/s; quiet 400013/s, 307 missed; warm 1819/s
    60 nodes: at most 3.20 cores and 1.42 GiB, 339.18 CPU µs/write, 80986 needless elections, longest gap 1006 ms
    answers: 180901658 checked, 0 wrong, 4962 unknown (141 resolved), 1201636 accounts read back, 0 unreadable
    FAILED: 12 thresholds met, 21 missed, 0 not judged, 0 failures

The summary counts as needless the 79,325 elections that the power cut made necessary. The longest gap was not at the
cut: node 35's groups stood still for 1,006 ms, for a reason not found. Unknown outcomes beyond 256 for an account, here
the hot ones, are only held against its balance. [journal/investigations/sixty-machines.md](sixty-machines.md) says where the time goes.

**The power cut.** At the peak the stressed machine was cut off and then lost its power, so that no peer got a reset. It
also led the metadata group. It was started again after 13 s, and was ready 3.1 s later.

| Window | Its groups: p99, p99.9, longest gap | Groups it followed: p99 | All others: p99, p99.9 | Missed |
|---|---|---|---|---|
| The first 4 s | 516, 557, **512** | 11.4 | 11.0, 17.4 | 0 |
| Away, 9 s | 24.3, 33.3 | 11.6 | 10.6, 14.8 | 0 |
| Back, 19 s | 48.6, 89.1 | 10.8 | 10.5, 21.2 | 0 |

The metadata group's leader made 64 attempts to edit the map in the whole run. A node sent 13,000 packets a second in the calm,
as at 15. CPU per write is within 2% of the run on 15 machines at the same commit, and 13% above that at 58fab04, whose hosts had a lower floor.

## 640 small machines

Machines started at about 2.2 s each, and 1,000 were not run. Instead 640
machines of one core ran three nodes each, nearly the 2,000 nodes that 1,000 would have had. A machine was a zone, so a
group's replicas were on different machines. One run, at d530415.

There were 2.88 million groups, all written to, and 28,800 quiet writes/s, sent by 160 of the same machines. Nodes also had
`--workers 2 --hot-bandwidth 1`. The hot groups were offered 4,000 writes/s and served about 530 each, and 20 of the wave's
2,000 groups were full. The last node was ready 21.3 s after the first started. The stressed node led only 15 quiet writes a second, so
its p99 is close to its maximum.

| Window | Seconds | All: p50, p99, p99.9 | Floor | Stressed: p99 | Floor | Missed |
|---|---|---|---|---|---|---|
| calm | 20 | 3.9, **9.7**, 20.7 | 7.0 | 10.5 | 8.9 | 0 |
| hot | 10 | 3.9, **10.2**, 29.2 | 7.6 | 66.6 | 35.1 | 0 |
| wave, acknowledged in 4.1 s | 5 | 4.0, **12.0**, 35.8 | 8.8 | 369 | 47.6 | 0 |
| cleanup | 80 | 3.9, **10.2**, 29.4 | 7.8 | 37.4 | 35.5 | 5 |
| hot, after cleanup | 13 | 4.0, **10.5**, 28.2 | 8.2 | 66.6 | 42.1 | 0 |
| 10 machines are cut off, and 10 more lose power | 8 | 4.0, **15.5**, inf | | 373 | 56.2 | 305 |
| They stay away | 24 | 4.0, **12.3**, inf | | 191 | 51.6 | 2,472 |
| They return | 12 | 4.0, **16.4**, inf | | 56.8 | 31.2 | 541 |
| All are back | 8 | 4.0, **10.4**, 28.9 | 7.7 | 31.0 | 25.3 | 0 |

    whole run (180.0 s): p99 182.27 stressed, 10.75 all; stressed p99.9 372.74, worst second 450.56; hot 2374/s; quiet 28776/s, 3323 missed
    1920 nodes: at most 0.187 cores and 0.205 GiB, 2727 CPU µs/write, 89772 needless elections, longest gap 1158 ms
    answers: 8767192 checked, 0 wrong, 104 unknown (104 resolved), 2880000 accounts read back, 0 unreadable
    FAILED: 3 thresholds met, 8 missed, 0 not judged, 0 failures

With 20 machines away, 0.36% of the writes were missed. By chance about 0.3% of the groups should then have lost two replicas; that these were
the ones was not checked. Nearly all the elections came with the faults, but 534 came before them. Gaps say little at 15 writes a
second for a leader. The stressed machine's one core was nearly full.

**The metadata group's load.** Its leader made 16 attempts to edit the map. Each member sent 100 control messages a second, as at 60
nodes, and another node 60. The leader sent up to 420 while the 60 nodes were away. As the bootstrapping node it briefly held 3,675 sockets.

**Rehearsals,** also on one core. The first two shared their machines.

| Machines | Nodes | Commit | Formed in | Quiet writes/s | Quiet p99 in cleanup (floor) | Missed | Answers, none wrong |
|---|---|---|---|---|---|---|---|
| 100, of which 3 lost power and 3 were cut off | 200 | 6095a07 | 3.0 s | 10,000 | 63 (42) | 3,669 | 2,532,769 |
| 100 | 2,000 | 6095a07 | [Not in 2 minutes](../38-bootstrap.md) | | | | |
| 260; the load began late | 2,080 | 9fe121d | 37 s | 5,200 | 15 (25) | 31 | 2,424,694 |

The cure for the bootstrap was not tried again with twenty nodes on a core.

## From outside

As the hosts measured it, in percent of a machine, tunnels and page cache included. Medians are over all machines, load
machines too. From inside, the median node's machine at 60 used 3.7 of its 8 cores, and no node more than 1.7 GiB or 5.1 GiB of disk.

| Run | CPU: median; busiest | Memory: median; highest |
|---|---|---|
| 15 machines, 58fab04, hot, around the cut | 70; 89 | 5; 38 |
| 15 machines, d530415, cleanup | 74; 87 | 5; 25 |
| 60 machines, late in the storm | 76; 86 | 5; 40 |
| 100 small machines | 74; 100 | 14; 28 |
| 640 small machines, cleanup | 46; 100 | 15; 28 |

## Not measured

- **Full groups.** A node began with 1 GiB of old entries, about 4.5 kB a replica, and only the wave's 200 groups held 2 MiB.
  All of it fitted in the page cache. Nothing here shows a node with 470 GiB.
- **A real network.** That 10 ms would hold there is an extrapolation from the floor.
- **Later commits,** and a second run at 60 or 640 machines.
