# Results on one machine

These runs are of versions 0.1 and 0.2, and of builds on the way to 0.3. "This build" is the last of those.
The released version's figures are in the manual's page on performance.

The main benchmark is the *storm*. Five nodes hold 240,000 replicas each, and take 33,333 quiet writes a second with 1 ms added to every fsync. It has four
windows: *calm*; *hot*, in which five groups of one *stressed* node are saturated; the *wave*, in which 2,000 of that node's replicas are also removed; and
*cleanup*, while their data is deleted. The figure is the p99 of quiet writes to the stressed node's groups, at the client. The *limit* is the
p99 of a program that does only a write's packets and fsyncs, on the same machine.

## Results

All of these are from one machine, and [Scale](results-on-many-machines.md) has the runs on many. What is marked as version 0.2 was measured before [its bugs were fixed](../bugs/README.md),
and has not been repeated on this build.

### The storm

**The storm held its 10 ms in every window of four short runs out of six.** One of three on 32 cores had 20.0 ms beside the hot groups, and one of three on 16 had 11.1 in the wave. **It misses most of its stricter aims.**

| Aim | 32 cores | | 16 cores | |
|---|---|---|---|---|
| The calm's p99 is at most 1.5 times the limit's | 1.9, 2.8, 0.9 | Met once, against a slow limit, and **missed** twice | 1.9, 2.3, 1.6 | **Missed** |
| The wave's is at most twice the limit's | 1.9, 2.9, 1.5 | Met twice, once against a slow limit, and **missed** once | 4.1, 3.8, 3.4 | **Missed** |
| The wave's is at most 1.25 times the calm's | 1.0, 1.0, 1.7 | Met twice, against a slow calm, and **missed** once | 2.1, 1.6, 2.2 | **Missed** |
| Every second's is under 10 ms | 28.2, 22.3, 14.5 | **Missed** | 32.5, 15.4, 22.0 | **Missed** |
| Each hot group gets 20,000 writes/s | 18,000, 12,800, 16,900 | **Missed** | 5,800, 8,200, 10,800 | **Missed** |
| A calm write takes at most 120 µs of CPU | 309, 315, 302 | **Missed** | 292, 295, 288 | **Missed** |
| The removals are acknowledged within 10 s | 5.5, 5.5, 5.5 | Met | 5.8, 6.6, 5.5 | Met |

Release builds of this version and of 0.2 with its fixes took turns on a 32-core EPYC virtual machine that ran nothing else, with `storm --short --scale 1` and this version's load generator.
On 16 cores the generator shares those cores. Each cell has all its runs, in order, and latencies are p99s in ms ([all figures](../data/storm.csv)).

| | This build, 32 cores | 0.2 with fixes, 32 cores | This build, 16 cores | 0.2 with fixes, 16 cores |
|---|---|---|---|---|
| Calm | 6.1, 9.0, 4.5 | 7.1, 6.0, 7.7 | 5.3, 6.1, 4.4 | 7.0, 9.1, 7.2 |
| Hot | 20.0, 8.2, 7.7 | 7.7, 6.7, 11.0 | 9.6, 9.3, 9.1 | 9.9, 69.6, 10.8 |
| Wave | 6.1, 9.3, 7.4 | 11.0, 10.1, 10.5 | 11.1, 9.98, 9.7 | 91.1, 47.1, 50.2 |
| Cleanup | 6.8, 8.2, 8.1 | 8.8, 8.6, 8.8 | 9.9, 8.8, 9.3 | 18.4, 23.8, 15.1 |
| Wave, over all nodes' groups | 5.9, 8.5, 6.8 | 10.5, 9.2, 9.5 | 10.9, 9.9, 8.7 | 73.7, 47.1, 47.1 |
| The 10 ms | **missed**, met, met | **missed**, **missed**, **missed** | **missed**, met, met | **missed**, **missed**, **missed** |
| Worst second | 28.2, 22.3, 14.5 | 12.9, 26.4, 14.5 | 32.5, 15.4, 22.0 | inf, 94.2, 62.5 |
| Worst second of the wave | 9.2, 12.9, 11.8 | 12.8, 17.9, 13.4 | 32.5, 15.4, 11.4 | inf, 60.4, 62.5 |
| The limit | 3.2, 3.2, 4.9 | 2.9, 2.9, 5.3 | 2.8, 2.7, 2.9 | 2.7, 3.3, 2.9 |
| Slowest hot group, thousands of writes/s | 18.0, 12.8, 16.9 | 3.0, 7.1, 6.7 | 5.8, 8.2, 10.8 | 1.5, 2.0, 2.9 |
| Removals acknowledged, s | 5.5, 5.5, 5.5 | 6.4, 6.2, 5.5 | 5.8, 6.6, 5.5 | 5.6, 6.3, 6.2 |
| CPU for a calm write over all nodes, µs | 309, 315, 302 | 311, 289, 295 | 292, 295, 288 | 295, 300, 290 |

No answer was wrong, of 2.1 to 4.2 million in each run. The waves served every quiet write, but for 0.08% in the older build's first run on 16 cores.
A calm write takes as much CPU as on the older build on 16 cores, and about 4% more on 32. [History](../98-expiry.md) and [the second poller](../89-second-poller.md) use up what was saved elsewhere.

The host withheld 4.5, 5.8 and 1.7 s of CPU from this build's rounds, and 14.6, 7.1 and 3.8 s from the older build's, which may have cost that build its narrow misses on 32 cores.
A round had both storms and one of the single runs below. This build's misses are not explained.
**A crowded host breaks the 10 ms.** An earlier build of this version had 55 ms in the wave on 32 cores, in a round that lost 456 s.

**With TLS, one of two runs missed the 10 ms, and so did the one with a consumer of the feed,** both during the cleanup. These are on this build and 32 cores, with `--short --scale 1`. No answer was wrong.

| Scenario | Calm | Hot | Wave | Cleanup | Worst second | Slowest hot group, writes/s | CPU for a calm write, µs | CPU withheld from the round, s |
|---|---|---|---|---|---|---|---|---|
| `storm --tls` | 4.8, 4.4 | 7.0, 7.0 | 7.7, 8.5 | **26.9**, 7.6 | 68.6, 10.6 | 14,700, 15,800 | 325, 312 | 14.6, 1.7 |
| `storm-feed` | 5.8 | 6.2 | 9.0 | **12.7** | 54.8 | 14,500 | 312 | 7.1 |
| `storm-transfers` | 9.1 | 8.1 | 6.4 | 7.6 | 14.1 | 14,000 | 319 | 4.5 |

The feed's own median was 397 ms and its p99 614, for an aim of 2 s.
The slowest hot group got 14,900 writes a second, and a calm write took 178 µs ([the run](../65-the-pollers-round.md#the-release-builds-runs)).

### Reads and overwrites

**On earlier builds of this version, without history or the second poller, a read took about 10% less CPU than on 0.2 with its fixes, but its p99 was 1.2 ms higher. A blind overwrite took about 29% more CPU, and waited for the disk.** An overwrite reads the record that it replaces.
These are single runs on 32 cores, of which the first was made apart from the others, and all kept their promises ([all figures](../data/reads-and-overwrites.csv)). `overwrites` ran at a quarter of its size, so its data was no larger than a node's memory, though the caches began cold.
Latencies are in ms, from the worse of the two windows. Costs are for one request over all nodes, while that load runs alone.

| Scenario | Build | Median | p99 | Quiet writes' p99 beside it | CPU, µs | Disk reads |
|---|---|---|---|---|---|---|
| `quiet-reads --scale 1`, 20,000 a second | Earlier 0.3 | 1.9 | 4.3 | 5.4 | 162 | Not recorded |
| | 0.2 with fixes | 1.7 | 3.1 | 6.7 | 179 | 0.00 |
| `overwrites --scale 0.25`, 2,500 a second | Earlier 0.3 | 2.5 | 3.6 | 3.5 | 1,335 | 2.64 |
| | 0.2 with fixes | 2.8 | 3.8 | 4.1 | 1,036 | 0.03 |

In [one run](../65-the-pollers-round.md#the-release-builds-runs) of `execute` on such a build, postings by plain `Execute` calls had a median of 3.6 ms and a p99 of 6.4. The stressed node's quiet p99 beside them was 5.3.

### Clients that ignore credits

**From a plain client the storm held its 10 ms in every window, though not in every second.** Each hot group got the 12,000 writes a second aimed for.
These are single runs with `--short --scale 1`, on a 32-core EPYC that ran nothing else. Latencies are in ms, and no answer was wrong ([version 0.2's run](../data/version-0.2.csv)).

| Scenario | Build | Hot | Wave | Cleanup | Worst second | Slowest hot group, writes/s | Removals acknowledged, s | 10 ms |
|---|---|---|---|---|---|---|---|---|
| `storm-plain` | This | 7.8 | 7.6 | 8.5 | 27.1 | 14,212 | 5.9 | Met |
| `storm-shared-plain` | Version 0.2 | 7.0 | 8.1 | 8.1 | 24 | 12,135 | 5.4 | Met |

### Full groups

**This build misses the 10 ms on full groups.** This is one run of `storm-full --short --scale 1` with 1,000 groups and a wave of 500, which is a quarter of each, under all of its loads.
It had a 32-core EPYC to itself, whose limit was 2.6 ms, with four nodes on one disk and history on. The build was nearly this one, with thin link-time optimisation. No answer was wrong, of 11.1 million.

| Window | Calm | Reads | Stop | Start | Started | Hot | Sparse | Purge | Wave | Cleanup | Space | Return |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Quiet p99 on the stressed node, ms | 5.5 | 8.0 | 12.4 | 9.6 | 7.0 | 13.6 | 11.6 | 8.7 | 12.3 | 12.7 | 11.6 | 12.5 |

It served every quiet write in every window, and its worst second had 25 ms. The wave took 24 s, the slowest hot group got 3,500 writes a second, and a calm write took 404 µs.
In the hot window, the wave and the cleanup, [the p99 of a sync on the shared disk](../85-cold-scans.md#what-is-left) was 7 to 8 ms.

*The following runs were measured on version 0.2.*

These runs are of an easier `storm-full` than [today's](../../docs/reference/benchmark.md#standing-in-for-a-full-node), on fresh stores with warm caches, and with only the large wave.

**It missed the 10 ms in all three runs: in the wave alone while the host was fairly quiet, and in every window while it was crowded.** They had a 32-core EPYC to themselves ([runs](../data/full-groups.csv)).
The host withheld 39, 180 and 604 s of CPU from them, and the limit's p99 was 2.8, 2.7 and 5.5 ms. No answer was wrong. The second run missed 168 quiet writes, a ten-thousandth of its cleanup's, and the others none.

| Window | Calm | Hot | Wave | Cleanup | Until the space is back | Moved back |
|---|---|---|---|---|---|---|
| Quiet p99, ms | 8.1, 14.8, 13.1 | 8.7, 29, 22 | 10.8, 20, 29 | 9.1, 16, 17 | 7.0, 11.7, 10.2 | 6.5, 11.3, 17 |
| Worst second, ms | 19, 21, 16 | 11.4, 37, 28 | 72, 30, 50 | 12.9, 108, 27 | 16, 31, 16 | 11.4, 18, 26 |
| Seconds | 20, 20, 20 | 10, 10, 10 | 32, 32, 42 | 60, 60, 60 | 98, 106, 120 | 51, 113, 127 |
| Slowest hot group, writes/s | | 10,966, 2,073, 2,418 | 8,981, 6,867, 2,122 | 10,125, 6,858, 2,884 | | |

The removals were acknowledged within the 45 s aimed for, and their space was back 158, 166 and 180 s later, for an aim of 300. In two runs a hot group got under the aim of 5,000 writes a second.
The four nodes took 47.7, 50.2 and 50.3 GB of disk, for an aim of 50. **That figure no longer holds:** a later fix to compaction removed the smaller merge steps, so expect about 55 GB.
One run of 4530426 on a quiet Xeon gave 11.4 ms in the wave, and 4.2 to 7.2 in the other windows. [The journal](../07-state-store.md#why-storm-full-misses) has the causes.

**One store alone holds a full node's 2.1 billion keys, and from a minute after a start 0.04 to 0.07% of postings read the disk.** That is measured on this version, with tiny values, at 20,000 postings a second:
on an aged store with 16 GiB of memory, and on a fresh one with what a node of 8 GiB gives it. In the first 20 s, 44 and 69% read. The 32 cores were crowded, so [those runs' times](../data/full-keys-store.csv) mean little. The second was:

    postings="cargo run --profile quick -p quillmark-store --example postings --"
    $postings fill DIR --groups 240000 --entries 9000 --key-bytes 5 --value-bytes 0 --threads 4 --memory 8.5GiB
    $postings run DIR --key-bytes 6 --value-bytes 0 --threads 4 --memory 8.5GiB --seconds 160 --window 20

The cost of a posting grows slowly with the data. These are [single runs](../data/state-store.csv) of version 0.2, of eight minutes, with 1 GiB of memory, each on its own machine of four cores. Compaction is included.

| Data at the start | CPU, µs | Reads of 4 KiB | Bytes written |
|---|---|---|---|
| 1 GiB | 40 | 0.14 | 786 |
| 4 GiB | 35 | 0.15 | 807 |
| 16 GiB | 58 | 0.19 | 979 |
| 470 GiB with 8 GiB of memory, **extrapolated** | About 150 | About 1 | About 2,600 |

The last row takes its lookups from the run with 2 billion keys, and its merges from [arithmetic](../07-state-store.md#figures). No node has been run with 470 GiB.

### Throughput

**One account took 179,000 writes a second, which misses the aim of 250,000.** That is [one run](../65-the-pollers-round.md#the-release-builds-runs) of `hot-account-250` on an earlier build of this version, without history or the second poller, on 32 cores. Quiet p99 beside it was 7.4 ms, and 12.9 in the worst second.

*The rest was measured on version 0.2.*

**`hot-account` meets its lower aim, and the other two aims are missed.** There was time for only one run of each on 263a3be, so the three of 4530426 stand beside it ([all runs](../data/version-0.2.csv)).

| Scenario | Aim | 263a3be | | 4530426 |
|---|---|---|---|---|
| `hot-account`, for 8 s | 100,000 writes/s to one account, with quiet p99 under 10 ms | 108,700 at 7.3 ms | Met | 70,300 at 16 ms, 115,600 at 6.1, and 104,400 at 7.3 |
| `peak`, for 8 s | 200,000 writes/s on three nodes, under 10 ms | 134,000 of the 202,000 offered, at a median of 16 ms | **Missed** | 106,000, 126,000 and 139,000 |
| `calm`, for 10 s | Half of version 0.1's CPU for a write | 286 µs over all nodes, against 451 | **Missed** | 288, 273 and 268, against 445, 452 and 448 |

Version 0.1 ran its own, easier workload, so the last row understates the gain. Its p99 in `calm` was a little lower: 6.0 ms, against 6.4.
[The journal](cpu-of-a-write.md) says where the CPU goes, and why `peak` is missed.

**`pause` met all its promises and aims. `kill` missed its aims, and both overloads failed their promise of 10 ms afterwards, while the host was very crowded.**
These are single runs of 263a3be on the EPYC, and no answer was wrong. Single runs of 4fdeab1 on a quiet Xeon had met everything.
On a quieter host, [4b64aae then kept every promise of all four](../data/final-node.csv). Its `kill` still missed two aims, with 10.9 and 10.1 ms on the other nodes' groups, and its `overload-5x` served less than 80% of its capacity.
Its storm gave 7.6 and 8.0 ms in the wave. That makes five runs above the 6.7 to 6.9 of 4530426, so one of the changes since then probably costs about a millisecond on 32 cores.

| Scenario | CPU withheld, s | Result | 4fdeab1 |
|---|---|---|---|
| `pause` | 4 | The paused node's groups took writes again after 455 ms, and none was missed. The other groups' p99 was at most 8.6 ms. | 485 ms, and 6.2 |
| `kill` | 818 | The same took 182 ms. The other groups' p99 was **39 to 60 ms**, and the cluster's was 34 before the fault. The run missed 922 writes. | 74 ms, and 8.6 |
| `overload-2x` | 223 | Of 212,000 writes/s, 94,000 were served, for a capacity of 90,000. So were 99.9% of quiet writes, at a p99 of 109 ms. Afterwards it was **39 ms**. | 164,000 served, and 4.2 ms afterwards |
| `overload-5x` | 235 | Of 444,000 writes/s, 84,000 were served, for a capacity of 83,000. So were **98.99%** of quiet writes, for an aim of 99. Afterwards their p99 was **47 ms**. | 143,000 served, and 4.5 ms afterwards |

After the pause, that node's own groups had a p99 of up to 13 ms, on which there is no aim. In overload every refusal came in time.

`overload-shared` met all its promises and aims, in one run of an earlier build on the Xeon.

### Payments

One run each, on 32 virtual cores that all five nodes and the load share. The first two are of this build. [The journal](../93-payments-under-load.md) has the others' builds, and what limits them.

| Scenario | Aim | Result |
|---|---|---|
| `storm-transfers` | p99 under 10 ms | Missed: 10.8 ms in the worst window, at a median of 4.2. Quiet writes held their 10 ms. |
| `payments` | 20,000 a second with a p99 under 25 ms, and quiet writes under 10 | Missed: 16,600 were served, at a median of 786 ms, and quiet writes had 14.6 ms. Over half of the strict reads were refused or late. At 5,000 a second an earlier build had p99s of 31 and 9.7 ms. |
| `payments-peak` | 65,000 a second | Missed: 46,000 |
| `payments-kill` | Nothing waits over 2 s | Met at 5,000 a second, and missed at its own 20,000 |

### The soak

*Measured on version 0.2.*

**`soak` misses both of its aims.** In one run of 30 minutes on 26 cores, with builds on the other six, the stressed node's quiet p99 was 12.8 ms over the whole run and 19.7 ms in the worst minute.
Of 137 million answers none was wrong. Memory held at 1.4 to 1.7 GiB a node, where an earlier build had grown to 7.2 ([both runs](../data/long-runs.csv)).

In its 27th minute one node stood still for 23 s. About 150,000 quiet writes to its groups were missed, and its memory rose to 2.2 GiB, which is what missed the second aim.
The suspect is [a fault in compaction](../46-sharing-the-disk.md#a-storm-of-splits) that was mended afterwards.

The soak was repeated once, on dfcc89e9, on a crowded machine. It missed both aims again, and [no answer was wrong](../checks/release-checks.md#the-soak-on-dfcc89e9).

**`grow-shrink` completes, and misses 10 ms.** In one run of 4b64aae on a 32-core Xeon, three nodes joined in 435 s and were retired in 389 s. Quiet p99 was 13.06 and 19.71 ms meanwhile,
100% and 99.99% of quiet writes were served, and 0 of 28,009,756 answers were wrong. Eight nodes then share the machine's cores and its one disk.

### Catching up and backup

*Measured on version 0.2.*

**At full size, `second-failure`, `merchant-restarts` and `empty-disk` met their aims in every run on a machine of their own. `catch-up` and `backup` miss theirs, and so did the later run of `merchant-move`.**
No answer was wrong, and no quiet write was missed. The runs are of three builds, with fixes in between, so they are not repeats, and only two scenarios have three.
They had a 32-core EPYC to themselves, whose limit was 2.4 to 3.1 ms, but the last two of `second-failure` had 26 cores of a shared Xeon ([all runs](../data/catch-up.csv)).

| Scenario | Figure | Aim | c40fc44 | f1ba43e, before a rebase | 49f2551 |
|---|---|---|---|---|---|
| `catch-up` | Bytes sent, over those missed | 1.5 | 1.11 | 1.10 | 1.12 |
| | Seconds to catch up | 60 | **65** | 33 | **66** |
| | Other nodes' p99 in the 2 s after the kill, ms | 10 | **13.4** | **12.5** | 9.3 |
| | Quiet p99 while it is away | 10 | 7.4 | 7.4 | 7.3 |
| | The same while it catches up, and after | 10 | 9.6, 6.8 | **16.6, 13.1** | 8.1, 6.8 |
| `second-failure` | Seconds until every group takes writes | 30 | 15.4 | | 22.7, 23.4 |
| `merchant-restarts` | Postings that waited 1 s | None | None | None | |
| | Share of its rate that the account got | 95% | 99.9% | 99.8% | |
| | Quiet p99, and that of the worst window | 10 overall | 8.8, 12.4 | 7.0, 7.6 | |
| `merchant-move` | MB/s | 100 | 104 | | **92** |
| | Quiet p99 | 10 | 7.3 | | 7.7 |
| `empty-disk` | MB/s | 100 | 115 | | 115 |
| | Quiet p99 during the rebuild | 10 | 8.3 | | 8.4 |
| `backup`, beside a scrub | MB/s for each node | 50 | | **40** | |
| | Quiet p99 | 10 | | **10.1** | |

The backed-up cluster of four nodes was deleted, and restored onto five in 282 s. All 40 million keys matched.
Two later runs, of 0b781c1, shared their machine with the test suite, and missed: `empty-disk` gave 88 MB/s at 28 ms (19 before the fault), and `merchant-move` 108 MB/s at 58 ms.
Catching up has since been raised from 24 to 28 MB/s, and not measured again. The middle column ran on a noisy host. [The journal](../13-catch-up.md#at-full-size) has what was changed, and why the misses remain.

### Version 0.1

Version 0.1 met the 10 ms on an easier workload, with one account in each group and keys that counted upwards. Its quiet p99 in the storm was
4 to 10 ms on a machine of its own, and up to 21 ms on a crowded host ([all runs](../data/version-0.1.csv), and [a plot of one](../data/version-0.1-storm.svg)).
On the present workload it reached [9.98 ms](../data/first-store-on-real-postings.csv) in a single run. On full groups [it could not do the job](../data/first-store-on-full-groups.csv):
a node ran out of memory while it was being filled, and with twice the memory 25 GB of data filled a disk of 80 GB.
