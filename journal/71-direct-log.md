# A direct log in one ring of files

**Status:** in use. A sync takes a fifth to a third less CPU than on raft-engine, and about a tenth more than a bare one. It replaces the engine of [one stream](09-log-stream.md), and the lanes of [overlapping syncs](14-overlapping-syncs.md).

## The problem

Three nodes took 20,000 writes a second, with 1 ms injected into each sync. The log's threads cost 49.5 µs of a write's 296, for 0.335 syncs: 148 µs a sync.

| Share of those threads, by profile | % |
|---|---|
| The kernel, clearing new pages | 24 |
| The kernel otherwise | 44 |
| Telling replicas and peers, which is not the log's work | 13 |
| raft-engine, with its protobuf and its metrics | 5 |
| Our queue and encoding | 3 |
| The allocator, the C library and the rest | 11 |

So the engine's own code was small. What cost more came with it: the page cache, pages that are written twice, and a file for each sync that overlaps.
It had also needed 500 lines of ours to keep it from truncating, panicking and mixing up its instances.

## The roofline

A small C program began a sync of 4 KiB about every 450 µs, on four threads, each with 1 ms of sleep. The ways took turns within each of two runs.

| | CPU, µs | Sleeps | p50, µs |
|---|---|---|---|
| Four files, through the page cache | 110, 104 | 4.5 | 1,264, 1,248 |
| Four files, direct | 99, 101 | 4.5 | 1,262, 1,254 |
| **One file, direct** | 89, 91 | 4.1 | 1,233, 1,230 |
| The same, with no receipt | 81, 88 | 4.1 | 1,219, 1,220 |

A sync sleeps for its jobs, its write, the injected delay and its flush, and each sleep costs about 21 µs. This file system also writes an inode whenever its time has changed, which is once in 4 ms for each file.
**So only fewer syncs can make the log much cheaper.** At 90 µs, 0.33 syncs a write cost 30 µs, and 0.22 cost 20. The poller's beat decides that.

## The design

- **One ring of files, in whole pages.** One file had been wrong three times over. Now no two commits share a page, our own reader knows a gap from damage, and each thread opens the file for itself.
- **Each commit names the tag of the one before it.** Tags are drawn anew at each start, so what overtook a lost commit can never follow its replacement, and need not be blanked.
- **The next file has its name before it is needed.** Changing files had put a rename and a sync of the directory in front of a commit. A new file is filled at twice the log's own pace, and not in a burst.
- **One thread is woken for a sync,** the one that ran last. Before, each passed a lock on to the next, which woke only to wait again.
- **Whoever submits a small record encodes it,** into the very pages that are written. The log's threads then do nothing for each record. Large ones, and all behind them, are still left to those threads.

## What it gains

`cargo run --example load -- log DIR 20000` submits a batch every 450 µs. The old and the new ran side by side, eight times, on a machine whose cores and disk were busy with builds and other stores.

| | raft-engine | Direct |
|---|---|---|
| CPU a sync, µs | 140, 152, 197, 204, 205, 222, 329, 782 | 103, 109, 130, 129, 133, 138, 182, 238 |
| Sleeps a sync | 4.8 to 7.2 | 4.3 to 5.2 |
| From submitting to durable, p50, ms | 1.38, 1.41, 1.93, 1.78, 1.80, 3.4, 14, 23 | 1.30, 1.32, 1.71, 1.49, 1.49, 2.6, 12, 10 |
| The same, p99 | 6.1, 5.9, 7.9, 19, 7.4, 80, 950, 463 | 6.4, 5.3, 6.9, 12, 6.2, 40, 758, 182 |
| The submitter's time, µs a record | 0.7 to 3.4 | **2.6 to 6.1** |

In the quietest pair, run one after the other, a sync took 121 and 99 µs, and submitting took 1.1 and 1.4. That last figure is by the clock, with the wake-up in it. On crowded cores the woken thread probably displaces the submitter, which was not shown.
At 300,000 records a second, submitting rose from 0.1 or 0.2 µs a record to between 0.35 and 0.76. In three more pairs that were not side by side, the new p99 was the worse each time: 8.3, 55 and 4.6 ms against 6.8, 3.7 and 2.4.

| One change undone, in three runs each | CPU a sync, µs | p50, ms |
|---|---|---|
| None | 143, 124, 135 | 1.45, 1.53, 1.38 |
| Through the page cache | 140, 137, 164 | 1.56, 1.38, 1.42 |
| Three threads | 134, 126, 131 | 1.46, 1.55, 1.38 |
| All, with raft-engine | 208, 178, 178 | 1.63, 1.64, 1.41 |

The fourth thread gains nothing at this beat. It is for syncs of over 1.35 ms. Whole clusters were run too, but at a load average of 45 to 60, and say nothing. **A wave was not measured.**

**The price.** A commit takes a page at least, so a calm node reaches its next checkpoint after about 28 s where it took 40, by calculation. Until the first one, filling new files cost 1.8 µs a write.

## What lost

| Option | Result |
|---|---|
| `O_DSYNC` in place of `fdatasync` | 76 and 77 µs against 76 and 80. A test could no longer fail the sync alone. |
| The kernel's asynchronous queue | 50 µs on the caller's thread, but the flush moves to a kernel thread, and one run of two had five times the p99. |
| No receipt | It saves 3 to 8 µs a sync, and damage to the last commits would pass for a tear. |
| Records of fixed width | Not built. They would add about 45 bytes to each. A length in front is enough to pass over one. |
| Encoding a whole batch before dropping any of it | 0.34 and 0.37 µs a record, against 0.34 and 0.35. |

## How it was checked

The files lie behind a trait, and a simulated disk keeps any of the sectors and names that were not synced. A seed orders the steps of four syncs and of the work on files, through twelve deaths. The tests run 2,000 seeds, and 50,000 were run once.
Nine [planted mistakes](../crates/server/store/planted) are each caught. The threads and their queue are not in that simulation. `quillmark chaos` passed with 40 faults, of which 11 were power cuts.

**A wrong guess.** With tags, a start seemed to have nothing to mend. But a commit can be torn, be written again with the same records, and be torn again so that the two halves make the first one whole.
It then came back after a start had gone on without it. Seed 1326 showed that, once deaths had been made more likely at syncs of the directory, for the sake of a planted mistake that had slipped through. A start now erases a torn commit's label.

## The migration

An earlier log is copied into a new one beside it, from the checkpoint on, and the copy is then read as any log is. The identity file decides which of the two counts. Commits are joined, or their copy could take four times the room.
Keeping the engine only to read would have kept most of those 500 lines, so 150 new ones read its files. They gave what the engine gave for each of 240 directories, which had been through power cuts, checkpoints and rewrites.
Three of those are kept as a sample. A test kills the migration before each of its syncs and deletions, of which there were 77. Its power was not cut.
