# The flight recorder

**Status:** in use, in `server/recorder`. [The internals](../docs/internals/recorder.md) describe it.

## The problem

Three releases were tuned by histograms of stages, which cannot say why one window missed 10 ms. A prototype that logged every event showed that the long stalls came from the disk and the host,
so less CPU would not have cured them. Operators had even less: payments were in no histogram, and nothing led from one slow payment to its cause.
The budget was 2% of a write's CPU, which is under 3 µs over three replicas.

## Options

Only the first and the last were built. The others were judged by argument.

| Option | Verdict |
|---|---|
| Log every round and every step of a request in rings, and analyse them offline | The prototype did, for about 4 µs a write. It needs all nodes' files and one clock. |
| Read the kernel's figures in every round | A light load has several rounds for each write, so it would cost most where nothing is wrong. |
| Have each acknowledgement carry its follower's times | It is exact for that follower. But every message grows, the core must carry what it never uses, and a member that has not answered says nothing. |
| Have nodes ask one another over gRPC | Those calls open connections, and count as signs that a client port can be reached. |
| **Record only stalls, fetch the peers' after a slow request, and match them by time** | Chosen. The core and Raft's messages are unchanged. The price is that it infers, and does not follow the request itself. |

## What it costs

These are shares of `perf` samples in three nodes with 3,000 groups, in single runs of 10 s with the `quick` profile. The nodes shared three cores with other programs, so threads stalled
all the time, and from 5% to 85% of the writes were slow. That is the recorder's worst case. No quiet machine was measured, and the larger tickets' copying is not counted.

| Writes a second | Its code on the request's way | Its system calls | The analyst | In all | Before the changes below |
|---|---|---|---|---|---|
| 100 | 0.44% | 1.10% | 1.01% | **2.6%** | 2.7% |
| 3,000 | 0.26% | 0.49% | 0.79% | **1.5%** | 1.7% |
| 9,000, which was overload | 0.22% | 0.28% | 0.98% | **1.5%** | 2.8% |

So it misses its budget at 100 writes a second on a crowded machine, where it takes 0.3% of a core on each node. On an idle node it takes 0.03% of a core.

Three changes were made together. Each bears on one column, but the machine's other load also differed between the runs.

- Giving a minor stall the cause of the one before it lowered the system calls in overload from 0.63% to 0.28%.
- Explaining at most 500 quiet requests a second, and not 2,500, lowered the analyst's share from 1.84% to 0.98%.
- Reading the figures on waking only after a recent wait for a core could gain little here, since cores were always short.

`cargo run --profile quick -p quillmark-recorder --example cost` times each hook in a tight loop, where caches are warm:

| Hook | ns |
|---|---|
| A write's trace, alone in its batch, with a reading of the clock | 115 |
| That of a payment of three legs | 171 |
| A short span, with its share of readings | 39 |
| A long span, with its reading | 2,018 |

A calm write has one trace and about three short spans. That comes to a quarter of a microsecond, or 0.2% of 135 µs. Cold caches will make it more.

## Whether it is right

| What was staged | What it said |
|---|---|
| Both followers' syncs took 150 ms | `disk`, in `log`, on a follower. This is a test. |
| Two nodes of three were paused for 350 ms, five times | `host`, on a paused node, for all 52 of the third node's requests that took over 60 ms |
| 9,000 writes a second, which was more than the three cores could carry | `core`, for 91% |
| 60,000 writes whose p99 at the clients was 9.6 ms, so that somewhat under 600 were slow | 507 slow writes |

A slow or lossy network was not staged, since the machine had no `netem`. Only unit tests cover that cause.

## Wrong guesses

- **That a stalled voter is a late one.** Ranked by all their stalls, a leader with a busy lane came last, and a follower's disk that no majority needed was blamed.
  The leader now ranks by its disk alone, and a run of stalls counts for at most twice its longest.
- **That a pause would show in a lane.** An idle lane cannot tell a pause from silence, so paused followers passed for the network. The analyst's own late waking now shows it.
- **That any held turn of a group explains its slow requests.** A later request can be held only because an earlier one is slow. Only a request's own turn counts now.
- **That finished stalls are enough.** A disk that hangs has finished none, and would rank as the fastest. So a report includes the sync under way.
