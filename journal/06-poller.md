# One worker that reads, runs and writes

**Status:** in use (58cf34f, 8373664). It about halves the CPU. The tail fell only later, with [small disk requests](43-disk-requests.md) and [thread priorities](44-thread-priorities.md). Every run is in [write-path.csv](data/write-path.csv).

## The problem

A quiet write woke 29 threads on its three replicas, and on a virtual machine a wake-up costs more than a replica's turn. In a profile of
f482c1e under `calm`, a node slept 32,700 times a second, and the two largest entries, with 19% between them, were the kernel's switching and
waking. When cores are short, each of those hand-offs also waits for one.

## The design

The first worker is the *poller*. It is the main future of a single-threaded Tokio runtime, on which the peer links run as ordinary tasks. A
*round* lets those tasks read, runs the quiet groups, flushes the log and the links, and lets the tasks write. So TLS, timeouts and dialing
needed no change, and the links no longer pass the socket between callers and tasks.

Mail wakes no other worker unless more than 12 quiet groups wait. Hot groups never run on the poller, unless it is the only worker.
Polling is not passed from worker to worker: passing on the surplus work does the same, and leaves the sockets in one cache.

Four further decisions build on it: [the beat](21-beat.md), [client connections](22-gateway-threads.md), [answering from memory](23-answering-on-workers.md)
and [one connection a pair](28-one-connection.md). Together they cut a node's sleeps to 11,800 a second, of which half are the log's.

## What it gave

`quillmark bench storm --short --scale 1` on a quiet 32-core machine, in the `quick` profile, with one generator for both. The limit's p99 was 2.7 to 3.0 ms.
The later commit also has the new state store, the clients' windows and the new governor, so not all of the gain is the poller's.

| | Cores | Calm p99 | Hot | Wave | µs of CPU a calm write | Hot writes/s in the wave | The wave took |
|---|---|---|---|---|---|---|---|
| f482c1e | 32 | 12.7 | 18.4 | 20.5 | 513 | 17,600 | 24.8 s |
| a9ff3c2, three runs | 32 | 13.8, 9.6, 10.4 | 86.0, 7.6, 9.7 | 10.6, 11.8, 16.4 | 269, 255, 259 | 61,800, 41,500, 42,600 | 3.0, 3.3, 3.3 s |
| f482c1e | 16 | 68.6 | 153.6 | 182.3 | 344 | 7,200 | 25.3 s |
| a9ff3c2 | 16 | 24.8 | 22.5 | 57.3 | 255 | 34,300 | 3.8 s |
| The same, with the poller and the log at nice -10 | 16 | 14.7 | 16.9 | 58.4 | 252 | 33,000 | 3.8 s |

The calm's median is no better, at 3.5 ms, and its tail hardly. `peak` served 97,000 of 202,000 writes/s, and was not run on f482c1e.

## How much the poller keeps for itself

I expected a larger batch to do better, since it hands less to other threads. It does worse: the stressed node's poller is nearly always busy, and a burst then waits for it alone.
Runs of `hot` changed the batch every 2 s. Each cell is the median of those intervals' quiet p99, in ms ([data](data/poller-batch.csv)).

| Batch | 2 | 6 | **12** | 24 | 128 |
|---|---|---|---|---|---|
| 32 cores, two runs | 4.5 | 5.1 | 4.3, 4.9 | 5.4, 5.5 | 7.4 |
| 16 cores | 10.1 | 9.1 | 11.0 | 9.6 | |
| Five machines, two runs | | 12.3 | 12.7 | 12.8, 12.7 | 16.1 |

In the same runs on five machines, no beat, a beat of 900 µs, and sending acknowledgements at the start of a round each changed nothing that the hosts' noise did not hide.

## A wrong guess: that fewer hand-offs would shorten the tail by themselves

The first runs on a quiet machine (dca0714) used half the CPU, and had a calm p99 of 10 to 47 ms for a limit of 3.1. I had measured on a crowded
machine, and put its tails down to the neighbours. The histograms showed messages waiting milliseconds between being queued and being written,
which is within one round. So I logged each round over 2 ms, with the thread's own page faults and switches. The typical long one was 5 to 6 ms
of CPU with exactly one page fault, or the same time asleep on a lock: [the first touch of a huge page](investigations/hidden-stalls.md#huge-pages-that-come-and-go),
several times a second for as long as the write buffer grew. Before, such faults were spread over thirty threads.

A node now takes no new huge pages once its replicas are loaded. The replicas stay in theirs. Faulting pages in ahead on another thread was not
built: it would have to keep every one of the allocator's arenas supplied.

## What it costs

One thread is now the bottleneck, and anything that stalls it stalls every quiet write on the node. At full load on these machines it hardly
rests, though about half of its time is a cost per round, which falls as rounds lengthen.

## Looked at, and left

- **Parking.** Rebuilding and dropping the Raft library's state came to about 2% of a core in the profile, or 3 µs a write.
- **Clocks and histograms** came to about 1%, and the checkpointer, decoding included, to 5%.
- **The log's engine.** The log's threads use 30 to 48% of a core. In the profile 63% of that was in the kernel, mostly the sync and the injected
  delay, and no function of the engine reached 1% of a core. They sleep about four times a commit, and three of those are the delay and the disk.
