# The log is one stream, not one region per replica

**Status:** in use. One stream took a fifth of the memory on reopening. [A direct log](71-direct-log.md) has replaced the engine. The witnesses that are mentioned below have given way to [the recovery rule](04-recovery-rule.md).

**Problem.** A node has 240,000 replicas, nearly all idle, and must fit in 2 GiB and be ready within 10 s.
The plan was one raft-engine region per replica. An early trial put that at 2.6 KB a group, and over 1 GB
after a reopen.

**Options.**

- *Regions.* The engine indexes every replica's entries and hard state, and rewrites those of idle replicas to
  free old files.
- *One stream.* One engine entry per sync, read only at start-up. A checkpointer folds the stream into the state
  store, where an idle replica costs no memory, and then cuts it.

Both took 20,000 writes/s of 200 bytes over 240,000 groups for 40 s, timed from when each was due, and were then
reopened. The stream's figures **include RocksDB and the applies**; those for regions are the engine alone.

| | Regions | One stream |
|---|---|---|
| Peak memory while running | 575; 577 MiB | 362; 465 MiB |
| Peak memory on reopening | 1,521; 1,520 MiB | 227; 319 MiB |
| Time to reopen | 2.9; 2.3 s | 0.6; 1.5 s |
| Log p50 | 0.19; 1.6 ms | 0.31; 1.9 ms |
| Log p99 | 5.3; 36 ms | 8.3; 49 ms |

The first figures are from one run after the other, at a load average of 11 to 17 on 32 cores. The second are side
by side, at 83 to 104. The machine was compiling throughout, and a bare overwrite with fdatasync showed a p99 of
anything from 0.7 to 270 ms around then. So the latencies decide nothing, though regions were ahead both times.

**Choice.** One stream, for memory and start-up. The price is that replicas keep the entries they still need in
memory, and a checkpointer.

**What the engine needed.**

- It takes anything unreadable in the newest file for a torn write and truncates it, acknowledged entries and all.
  Our file layer only hides that end, and each commit carries a label that can be found among wreckage. A label two
  or more past the last readable commit proves damage. Damage to the very last commit looks like a torn write,
  unless the state store has applied it; beyond that, only the peers' witnesses can tell.
- A gap between two files is a panic in the engine, so it is looked for first.
- It caches the last block read per thread, across engines: a fresh store read the previous store's first commit.
  Recovery has a thread of its own.
- It can prefill files only at start-up, which is an option apart from recycling, though we first took them for one. We prepare one at a time, and recycle those that are cut off.
- Two things remain. Changing files syncs the directory on the log's thread, once per 32 MiB. And a purge may
  rewrite up to 32 live entries.

Later the stream was dealt round three such engines: see [the entry on overlapping syncs](14-overlapping-syncs.md).

**Commits.** 78f883a holds both benchmarks (`examples/regions.rs`, `examples/load`).
