# Against etcd

**Status:** measured on both versions. With [a careful client](#a-careful-client), etcd 3.5.1's quiet p99 was 6.9 and 15 ms alone, and 22 and 37 beside five hot groups.
Ours was 2.2 to 6.1 and 3.4 to 9.5, and in the two pairs our hot groups got over ten times as much.

etcd puts every key in one Raft group, so a quiet write queues behind the hot ones. How much does that cost?

    quillmark bench versus
    quillmark bench versus --against etcd

## The last runs

The two alternated on one 32-core EPYC VM, with Quillmark at 263a3be, and etcd 3.5.1 with the careful client and `--etcd-transactions 2`. There was no time for etcd's third run, or for 3.4.
No answer was wrong, and no quiet write was missed ([all runs](../data/version-0.2.csv)).

| | Calm p99, ms | Hot p99 | Hot postings/s | CPU a posting, calm / hot, ms | CPU that the host withheld, s |
|---|---|---|---|---|---|
| Quillmark | 2.2, 3.4, 6.1 | 3.4, 7.4, 9.5 | 62,500, 61,600, 34,600 | 0.58 to 0.60 / 0.09 to 0.13 | 1, 40, 63 |
| etcd | 6.9, 15 | 22, 37 | 5,900, 4,600 | 0.55 to 0.56 / 0.36 to 0.38 | 0, 7 |

Only the first pair had a quiet host. In the calm, etcd takes slightly less CPU for a posting than we do.

## A careful client

**Batching, a limit on the hot load and a lazier garbage collector cut etcd 3.4's quiet p99 beside the hot load from over 120 ms to 23.** The benchmark now does all three.

- Each connection has one transaction in flight, and puts the postings that gather meanwhile into the next, up to etcd's limit of 128 operations.
  That is what Quillmark's own client does, and it took etcd's CPU for a calm posting from 1.8 ms to about 0.7.
- The hot load has connections of its own, and at most 32 requests open over all of them. The client refuses the rest as busy.
- `GOGC=800` makes Go collect garbage an eighth as often.

These are single short runs, on 26 cores with builds on the other six, so small differences mean nothing ([all runs](../data/etcd-tuning.csv)).

| etcd | Transactions in flight | Hot requests open | `GOGC` | Calm p99, ms | Hot p99 | Hot postings/s |
|---|---|---|---|---|---|---|
| 3.4.23 | 8 | 32 | 100 | 45 | 49 | 4,900 |
| | 2 | 32 | 100 | 26 | 39 | 5,300 |
| | 1 | 32 | 100 | 19 | 28 | 5,000 |
| | **1** | **32** | **800** | 18 | 23 | 5,000 |
| 3.5.1 | 8 | 32 | 100 | 14 | 23 | 7,800 |
| | 2 | 8 | 100 | 19 | 17 | 2,400 |
| | 2 | 32 | 100 | 18 | 31 | 5,900 |
| | 2 | 512 | 100 | 14 | 35 | 13,700 |
| | 2 | 32 | 800 | 6.5 | 33 | 6,200 |

No limit gives etcd both a quiet p99 under 10 ms and a hot rate like ours, though 3.5.1 held the 10 ms in one calm run. The sections below are from before this client,
when each posting was a transaction of its own.

## Version 0.2, with the earlier client

The two alternated on one 32-core EPYC VM, with Quillmark at 4530426 and etcd 3.4.23, tuned as below. No answer was wrong ([all runs](../data/version-0.2.csv)).

| | Calm p99, ms | Hot p99 | Quiet writes missed, of 100,000 beside the hot load | Hot postings/s | CPU a posting, calm / hot, ms |
|---|---|---|---|---|---|
| Quillmark | 2.3, 2.1, 2.0 | 3.7, 3.1, 3.2 | 0, 0, 0 | 62,500 in each | 0.55 to 0.59 / 0.09 |
| etcd | 47, 43, 50 | inf in each | 75,400, 79,200, 76,300 | 7,400, 6,900, 7,200 | 1.7 to 1.9 / 1.9 to 2.1 |

**etcd's hot latency here is not comparable with the older runs, and is harsher on it.** The client's limit of 64 open requests is for each account. In version 0.1
a hot group was one account, and now its load is spread over many, so the limit lets in far more than etcd can answer: over 40,000 hot requests a second ran out of time.
This was noticed only after the runs. The calm figures are not affected by it.

## Version 0.1

Its workload was easier, with one account in each group.
Three members or nodes on one otherwise idle 32-core AMD EPYC VM, bare sync p50 0.10–0.14 ms, no injected delays.
240,000 accounts take 6,667 quiet postings a second; then five more are offered 125,000. Quillmark is at c720f34.
etcd is 3.4.23, from Debian's `etcd-server`. No run had a wrong answer or an election.

| System | Run | Calm p50, ms | Calm p99 | Hot p50 | Hot p99 | Hot postings/s | CPU a posting, calm / hot, ms |
|---|---|---|---|---|---|---|---|
| Quillmark | 1 | 1.5 | 2.4 | 1.8 | 3.8 | 61,300 | 0.82 / 0.14 |
| | 2 | 1.3 | 2.1 | 1.6 | 3.2 | 61,300 | 0.76 / 0.13 |
| | 3 | 1.4 | 2.2 | 1.7 | 3.5 | 61,300 | 0.78 / 0.13 |
| etcd, as advised | 1 | 37 | 97 | 721 | inf (4,147 missed) | 570 | 3.1 / 3.1 |
| | 2 | 13 | 45 | 295 | 426 | 1,200 | 3.2 / 2.9 |
| | 3 | 14 | 51 | 283 | 393 | 1,180 | 3.1 / 2.9 |
| etcd, tuned | 1 | 4.7 | 36 | 81 | 133 | 3,980 | 1.8 / 1.7 |
| | 2 | 3.8 | 38 | 84 | 122 | 3,870 | 1.7 / 1.6 |
| | 3 | 4.0 | 34 | 79 | 122 | 4,100 | 1.7 / 1.6 |

Latencies are those of all quiet writes, and CPU is summed over the three processes. The first two systems
alternated on one VM. The tuned runs came afterwards, on another of the same kind. The tuned rows are the fair ones.

Later, at 10f646c, the two did alternate on one VM, with etcd tuned:

| | Calm p99, ms | Hot p99 | Hot postings/s |
|---|---|---|---|
| Quillmark | 2.2, 2.1, 2.4 | 3.7, 2.9, 3.0 | 61,300, 61,400, 61,300 |
| etcd | 43, 40, 41 | 122, 164, 135 | 4,100, 3,300, 3,800 |

Alternating once more, at 04462ef, quiet p99 beside the hot load was 2.9, 2.9 and 3.0 ms, against etcd's 145, 129 and 180.
At af761bf it was 2.9, 2.9 and 2.7, against 135, 197 and 130.

## How etcd was set up

- *As advised:* default timeouts, as its tuning guide says for a local network; an 8 GiB quota; hourly compaction.
  The guide's disk and network priorities are not set, since nothing else uses the disk and the network is loopback.
- *Tuned:* also `--backend-batch-interval=10ms`, for the default 100 ms. Its log is synced as before. The benchmark
  now sets this. We tried it because 3 ms of CPU a posting looked wrong, and guessed that each transaction copies the
  writes that the backend has not yet committed. We did not profile it, or try other values.
- A posting is one transaction, sent straight to the leader. etcd cannot add, so the balance is a key's version,
  which spares it a read and a retry. It keeps no request ids.
- The client held each hot account to 64 open requests, since etcd has no such limit. The quiet latency beside hot
  accounts depends on that number: a smaller one should lower it, and the hot rate with it.

## What the figures do not say

- 6,667 postings a second is close to all that etcd takes as advised, about 7,900. One run at `--rate 1000`, untuned,
  gave a calm p50 of 1.7 ms and p99 of 17 ms, and a p99 of 90 ms beside 5,700 hot postings a second.
- More connections did not help. One untuned run with 8 for each load, not 2, missed over 1% even when calm.
- With etcd, the load generator's own lag reached 4–6 ms at p99, against 0.4 ms. It is counted in the latencies.
- Later releases of etcd may do much better, and were not tried. Nor were separate machines.
- etcd gives more: one order over all keys, transactions across accounts, old versions, and watches. It is built
  for a little metadata, not for this load.
