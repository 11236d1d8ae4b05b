# Counts to tune against, and a generator that stood still

**Status:** in use.

## Counts

**Problem.** Two rounds of tuning the write path stalled. On a shared machine a gain of a tenth is lost in the noise of CPU and p99, and nothing kept a later feature from eating one.
A write's cost is mostly its number of steps, which can be counted exactly.

| Option | Result |
|---|---|
| Whole nodes under callgrind | They took no writes. |
| Three bare replicas in a loop | 189,000 instructions. It leaves out the wiring, so it must be rewritten whenever a turn's effects change. |
| The simulator | Not tried. It draws delays and cache misses at random, and its oracle allocates. |
| The wiring, over an `Io` that only counts. **Chosen.** | Two runs differed by 3 instructions in 193,000. The test takes 0.1 s. Drafts and receipts changed five of its lines. |
| Real nodes' metrics. **Chosen too,** since only they have the real scheduler and RocksDB. | With three nodes and eight busy loops on one core, no round of 27 was more than 5% above the exact count, but for one of 7% in turns. The test judges the cheapest of nine. |
| Counting allocations in the node | Not tried. It would cost something in each of them. |

The counting `Io` takes its views from a cluster that the simulator has founded. Each of its 120 groups gets a posting every 12 s, as on a full node. Its mailboxes copy the scheduler's rules for haste, which is its weak point, and the reason for the second test.

**Before and after drafts and receipts,** for one posting over three replicas. The nodes' figures are from the calm window of one `storm --scale 0.05` each, with 79fb89a9's write path and these counters.

| | Core, 79fb89a9 | Core, after | Nodes, before | Nodes, after | Aim |
|---|---|---|---|---|---|
| Instructions | 193,300 | 198,200 | | | 40,000 |
| Allocations; kB | 133.75; 27.3 | 127; 25.9 | | | 15 in the whole node |
| Turns | 10.67 | 7 | 9.9 | 7.2 | 0.2 |
| Pieces of mail | 16 | 10 | 17.2 | 10.6 | 0.5 |
| Rebuilds of Raft's state | 4.67 | 3 | 4.2 | 3.0 | 0.01 |
| Peer messages | 11 | 6 | 11.7 | 6.3 | 6 |
| Reads of the store; lookups in RocksDB | 6 | 6 | 7.4 | 7.4 | 0.1 lookups |

So a third of the turns and nearly half of the messages went, and the instructions did not: they rose by 2.5%. The same change has the ledger keep sums, which was not counted apart.
Instructions have no ceiling in a test, since they need valgrind and move with the compiler.

## The generator's stalls

**Problem.** In some storms the load generator stood still for 25 to 40 ms every few seconds, and latency counts from the intended send. The program's allocator asks for huge pages, and the generator's books grow all through a run.

**The cause.** On this virtual machine the first touch of a huge page took 5.0 ms at the median and 11.5 at most, while the host had yet to back it. Once it had, 0.06 to 0.09 ms. A small page took 0.002.
A profile at 2 kHz, of 17 s at 20,000 writes a second, shows the senders clearing pages:

| Three runs each, by turns | Stalls of 4 ms or more | The longest, ms | The generator's greatest lag, ms |
|---|---|---|---|
| With huge pages | 8, 3, 6 | 9.5, 5, 12 | 5.9, 4.9, 7.4 |
| Without | 0, 0, 0 | None | 3.7, 6.1, 6.1 |

The last column is lost in the noise, since the machine had a load of 43 on 32 cores. At a load of 10 to 25 it was 12.2, 6.1 and 6.3 with them, and 6.3, 3.5 and 2.8 without.
**Stalls of 25 to 40 ms were not seen at these rates,** so it is likely, and not shown, that they were several such touches in a row. The report now has `lag_max_ms`.

**Choice.** The generator switches them off with `prctl`, once the limit is measured and the cluster has started. That switch is inherited, so a node that is restarted would have lost its huge pages and looked slower.
The launcher lifts it for the moment of each spawn. Undoing it in the child needs a real `fork`, which would stall the generator while its page tables are copied.
