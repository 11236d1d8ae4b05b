# The CPU of a write

**`peak` is still missed, because the machine runs out of cores.** Three changes cut a write's CPU there by about a seventh, and what remains is
spread thinly. The runs are in [write-path.csv](../data/write-path.csv). They used the `quick` profile with frame pointers, on a shared
32-core virtual machine, where one binary varied by a tenth from run to run. So small changes were judged by running two clusters side by side.

| µs of CPU a write | 0bb40c6 | 08b05c8, which also has the table of balances |
|---|---|---|
| `peak` | 162, 153, 168, at 135,000 to 150,000 writes/s | 148, 138, at 152,000 and 165,000 |
| `calm` | 300 | 257, and 273 while profiled |
| `hot-account` | 94 | 79 |

## Where it went

In `peak`, 0bb40c6 served 141,000 writes/s at 162 µs each, over the three replicas.

| Threads | µs a write | The largest parts |
|---|---|---|
| Workers | 65 | The leader's apply 29%, building the Raft library's state 12%, moving it 7% |
| Apply | 50 | Lookups in RocksDB 27%, the write buffer 22%, the ledger's summary 10% |
| Gateway | 15 | Sockets and HTTP/2 |
| Flusher, compaction | 13, 12 | Reading scattered entries, compressing them, and freeing them |
| Poller | 12 | Delivering mail |
| Log, checkpoints | 7, 3 | Copies, and the sync |

## What was kept

**The write buffer is a hash table over an arena** (934bb85). It was a tree of boxed keys. All the keys of an account begin alike, so
each comparison followed a pointer, and the flusher freed the entries one by one. Now a write appends to a chunk, or overwrites a value where it lies.
New keys are sorted 2,048 at a time, and a scan merges those runs. That took `peak` from 153 to 137 µs a write, and from 150,000 to 166,000 writes/s.
It has two costs. A scan of a hot group must search each of its runs, up to a few hundred, while it holds the stripe's lock. And a small value
that is deleted keeps its memory until the next flush.

**A waking replica reuses the state of one that has parked** (0c9373e). Building it took dozens of allocations, nearly all to restore
a membership that whole spans of groups share. A test holds a spare that has been reset equal to a new one, and the simulator runs on spares too.
A first pool of 1,024 missed half the time, because the number that are awake swings by thousands. It now holds 4,096, or about 6 MiB.

**The ledger allocates less,** and a leader decodes its entry once (0c35a30). This and the spares together gave 158 to 150 µs, side by side at 60,000 writes/s.

## A reserve in the buffer

On machines with 8 GiB disks, whose buffer is about 100 MB, quiet applies stalled for 60 to 700 ms in the storm. The likely cause is that hot groups
filled the buffer during a flush, and then everyone waited. Now a turn of the apply pool that wrote more than 2 KiB waits while the buffer is three
quarters full, and a flush begins at a half, not at two thirds. The wait is not in the write itself, since a worker's small entry may make large changes,
and a worker must never wait (08b05c8). It has not yet been measured on such a machine.

## What did not help

| Tried | Result |
|---|---|
| Prefetching the state and mail of a batch's groups, two pointers deep (a7b4542, removed in bbe57e9) | 164 and 164 µs with it, and 163 and 161 without. |
| Larger thread caches in jemalloc | 160 and 153 µs with them, and 167 and 153 without. The first pair differs by no more than the two halves of the machine do. |
| Taking huge pages after loading, too | 165 µs against 167. |
| The flusher, compaction and checkpoints in the idle scheduling class, alone, with the apply pool, or with the other pools at nice 5 | 153,000, 147,000 and 130,000 writes/s. |

## A wrong guess: that a lock held up the poller

In `peak` the poller runs only 55% of the time, though messages wait 7 ms at p99 to be written. A trace of the scheduler shows that it spends another
34% waiting for a core, on a machine that is 85% busy. In `hot` on 16 cores, over 7 s and five pollers, waits of more than a millisecond came to 690 ms
after being preempted, and to about 40 ms on locks, of which those of admission and of the mail's delivery were the largest.

Admission then does as it should. The median passes 8 ms, so the window shrinks towards its floor of 448 requests, and at 9 ms each those are 50,000 a second for a node.

## What is left

In its best run the cluster kept up with all 202,000 writes/s for the first two seconds, at a p99 of 16 ms. It then fell behind, as lookups, flushes and compaction come to
about 45 µs a write. To stay under 10 ms, this machine would have to be no more than about two thirds busy, which is 90 µs a write by estimate.
Outside the state store, no function of ours is more than 3% of the workers' time.

In `calm`, the poller's batch of 12 costs about 4% more CPU than one of 24: side by side, 259 and 253 µs against 248 and 243.

## A second look

**A second search found no large saving, and `calm` and `peak` are unchanged.** On 8 cores of an EPYC, `peak` at a quarter of its size took 131 and 128 µs a write before (1658eff), and 130 and 130 after (0d3c0d6).
What it did find was [who gets the cores](../44-thread-priorities.md#weights-and-reserved-workers), and [turns that need not be prompt](../23-answering-on-workers.md#mail-that-wakes-nobody).

| In a profile of the calm on that machine | Share of the nodes' CPU |
|---|---|
| System calls, of which syncs are three tenths and futexes a fifth | 23% |
| Lookups in RocksDB, nearly all for keys that are missing | 13% |
| The allocator | 7% |
| The write buffer, the balances and each group's progress | 5% |

Much of the rest seems to be waiting for memory: the same apply costs about 6 µs in a hot account, and 25 to 40 in a quiet group. Refusing is cheap. A gateway that
read 125,000 requests a second from a plain client, and refused 107,000 of them, used under half a core.

| Not built | Estimated gain | Why not |
|---|---|---|
| Followers append while parked, without the Raft library | 5% | It would be a second implementation of appending. |
| The commit notice tells followers which keys the leader found missing | 9% | Followers would no longer check the leader's reads, and the wire format would change. |
| Huge pages after loading, faulted in off the poller | 10% of the apply threads' time, in one noisy pair of runs | [Their first touch](hidden-stalls.md#huge-pages-that-come-and-go) stalls whoever makes it. |

A snapshot's bytes are now copied and parsed fewer times (464031b). Those steps were a tenth of the transfers' CPU in the wave, and the gain was not measured by itself.
