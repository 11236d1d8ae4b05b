# Why the wave collapses on 16 cores

**Status:** cured by [a cheaper write](64-steady-path.md). The wave's quiet p99 on 16 cores was 28 to 78 ms, against 12.4 to 12.7 for 7c70588. No setting that was tried restored it.
[The patch](62-wave-switches.patch), for 51d1091e, has the code of them all.

## The problem

Since [drafts and receipts](47-drafts-and-receipts.md), a client waits for its followers' ledger work too. That work used to be deferred to threads of low priority, where it could wait for a free core.

These are three short storms of each build, by turns, on 16 cores of a quiet EPYC, generator included, without link-time optimisation. The later build drafted in the replica's turn.
Threads are summed over five nodes during the wave, in cores. *Waiting* means runnable without a core.

| | 7c70588 | 1e188cd4 |
|---|---|---|
| p99 on the stressed node in the calm, ms | 5.3, 5.1, 5.3 | 7.8, 7.2, 8.2 |
| In the wave | 12.4, 12.7, 12.7 | 28, 62, 69 |
| Hot writes/s in the wave, thousands | 24, 33, 27 | 12, 16, 10 |
| CPU of a calm write, µs | 271 to 275 | 292 to 312 |
| Pollers: running; waiting | 3.2 to 3.4; 1.1 to 1.2 | 2.6 to 3.5; 1.4 to 2.2 |
| Workers | 2.0 to 2.3; 2.1 to 2.7 | 4.5 to 5.5; 4.8 to 11.2 |
| Apply pool, running | 2.3 | 0.4 |
| Snapshots, running | 0.9 | 0.8 to 0.9 |
| CPU of a move, ms, in one run | 3.75 | 3.60 |
| All threads, running | 13.6 to 14.0 | 13.9 to 14.4 |

Moves, their proofs, staging and the gateway cost no more than before. The map's sums do not show in the profile. Two of the three runs of each build were profiled, from other cores.

## The cause

**The pollers wait for cores.** With drafts in the apply pool, a poller ran for 26 to 54% of the wave, and waited for 38 to 65%. In 7c70588 those were about 65% and 23%.
Of the time in rounds of over 4 ms, about three quarters was spent waiting for a core, a fifth running, and a twentieth asleep, which includes locks.

Each node's seven reserved workers and apply threads have [the poller's weight](44-thread-priorities.md), and together they took 3.3 to 5.4 cores. They are the likely competitors, but no trace has shown who held those cores.

## Options

Drafts were in the apply pool. Each run made eight waves, each with another setting, and undid each one. Every setting was slower in the second half of a run than in the first, so the halves are given apart.
Each cell is a single wave's p99 of all quiet writes, in ms. **That is too few to rank close rows.** A third run passed its time limit, and gave no figures. No answer was wrong in the other two.

| Setting | First half | Second half | Hot writes/s, thousands |
|---|---|---|---|
| As it is, but with 4,096 locks for the copies' progress | 55 | 72 | 12, 18 |
| 1. The write buffer is frozen one stripe at a time | 68 | 91 | 13, 8 |
| 2. 1, and bulk threads take quiet groups only past a backlog of 512 | 107 | 122 | 10, 13 |
| 3. 2, and the apply pool's batches are 32, not 8 | 99 | 111 | 16, 10 |
| 4. 3, and no second apply thread is woken for up to 32 groups | 36 | 101 | 19, 9 |
| 5. 4, and the poller takes 32 groups, not 12 | 25 | 82 | 32, 10 |
| 6. 5 with 64 for both, and no rest while it has work | 34 | 63 | 14, 11 |
| 7. 5, and reserved threads never displace others | 39 | 76 | 13, 21 |

Waves lasted 5.8 to 6.7 s with every setting. Rows 4 to 7 wake fewer threads of the poller's weight, and may gain, though they carry row 2's loss.
None was taken: they were not timed on 32 cores, and row 4 would make a draft wait behind another group's read of the disk.

## Wrong guesses

- **That quiet groups starve on bulk threads.** Those do wait three to eight times as long as they run. But keeping quiet groups off them gave the worst rows. More work at the poller's weight seems to cost more than it saves.
- **That the poller waits for locks whose holders have lost their cores.** On a crowded machine it did wait up to 49 ms in a lookup, and a reserved worker 62 ms for the copies' progress.
  The flusher, which locks all 1,021 stripes at once, looked the worst of these. But locks are a twentieth of the long rounds at most, and row 1 gained nothing.
- **That contended locks give the core away,** since they yield before they sleep. That was 1% of the time for which pollers were displaced.

## What to try next

1. Reserved threads at nice 3 or 4, between the poller and the bulk threads, with a poller's batch of 32, and without row 2. Use a fresh cluster for each wave.
2. A cheaper write, since the calm alone takes 10 or 11 of the 16 cores. In the workers' and pollers' profile, RocksDB's lookups were about 9%, copying memory 6%, and finding a group in the map 3%.
