# 165. A small node passed `--memory` as it restarts

**Status:** fixed.

**Found by** a tester of [bug 156](156-short-deadlines-after-a-jump.md)'s fix, on real processes.

## How it showed

A node with 256 MiB took 200 MB of writes that overwrote one key, and used 75 MiB. It was killed, and used 460 MiB as it started again, in 3 runs of 3.
With small writes and many restarts it reached 557 MiB, and 0b2396f reached 650. No data was lost. A node whose control group allows less would be killed at each start, which was not tried.

## Cause

A start holds in memory every entry that the state store had not flushed, and the peak was about twice their size. Writes that overwrite each other hardly fill the store's buffer, so only a checkpoint brought a flush.
The log between checkpoints is a sixty-fourth of the disk, up to 256 MiB, whatever the memory (`store/options.rs`).

## Fix

The store also flushes, at once, when the log has grown by the size of the buffer since the last flush began (`note_logged` in `store/state/flusher.rs`). That size follows `--memory`.
What a start has replayed counts too, so a series of short lives does not add up. A start already dropped a group's flushed entries as it read more of that group's.

Capping the interval between checkpoints was tried first. But a checkpoint waits 2 s for its flush, so with a restart every 5 s the node still reached 309 MiB.

Two parts came after [the review](#review). Replay now sweeps as often as a running node does, so it also drops the flushed entries of a group that has no later record (`Checkpointer::replay`).
That is safe in a crash. Nothing is applied during replay, so it prunes only by what the state store holds durably, as the end of replay always did, and it writes nothing.
And the log is read ahead by at most two batches of about 256 KiB in each lane, where it was by 64 commits of any size (`store/log/stream.rs`).

This bounds only entries that have been applied, and only while flushes keep up. A log that an earlier release wrote is still replayed at its old cost, once.

## Test

`writes_that_overwrite_each_other_are_not_all_left_for_a_start_to_apply`. `a_start_keeps_only_the_unflushed_of_one_large_write_to_each_of_many_groups` counts what a start allocates, which was 61 MiB without the later parts, and checks that every unapplied entry is kept.

On real processes the first case now peaks at 97 to 131 MiB in three runs, and the one with ten restarts at 131. After 216 MB of writes spread over 3,000 groups, the peak was 177 MiB.
The last two rows of the review's table now peak at 130 to 134 MiB, in six restarts.

## Cost

At most one more flush for each buffer's worth of log, which is 16 MiB or more. Writes that fill the buffer bring their own flush sooner. The effect on latency was not measured.

## Review

A tester ran three real nodes with `--memory 256MiB`, and read each process's peak resident size. No cgroup limit was tried, and latency was not measured.

**One large write to each of many groups still passed the limit.** Replay then pruned a group only when a later record of that group came, and did not sweep as a running node does.
So each group's last large write was held until replay ended, flushed or not, up to a whole interval of the log. Each row is 240 MB of writes, and then two kills and starts of one node. Every value was read back.

| Writes | Peak while running, MiB | Peaks as it restarted | With a trial patch that sweeps in replay |
|---|---|---|---|
| 83 of 240 kB to each of 12 groups | 75 | 132, 131 | |
| One of 240 kB to each of 1,000 groups | 107 | 300, 300 | 131, 133 |
| One of 80 kB to each of 3,000 groups | 109 | 306, 309 | 134, 132 |

0b2396f reached 384 MiB on the second row, so the fix did not cause this. The trial patch has since become part of the fix.

The first reproduction passes, and fails on 0b2396f. Under large overwrites, one node or all three were killed 11 times: none of 7,919 acknowledged writes was lost, and the peak was 133 MiB.
A minute of the checker of every operation, with kills and a stop, found nothing. The fix changed no existing test, beyond removing its expected failure.

A second tester tried the later parts. Three real nodes with 256 MiB took writes of 60 kB that overwrote each other. They were killed eight times, singly or together, and also stopped by [a failed sync](175-sync-of-the-directory.md).
None of 15,209 acknowledged writes was lost, and the highest peak read before a kill was 132 MiB. `writes_that_overwrite_each_other_are_not_all_left_for_a_start_to_apply` fails without the first part.
