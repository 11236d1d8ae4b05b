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
What a start has replayed counts too, so a series of short lives does not add up. A start already dropped the flushed entries as it read them.

Capping the interval between checkpoints was tried first. But a checkpoint waits 2 s for its flush, so with a restart every 5 s the node still reached 309 MiB.

This bounds only entries that have been applied, and only while flushes keep up. A log that an earlier release wrote is still replayed at its old cost, once.

## Test

`writes_that_overwrite_each_other_are_not_all_left_for_a_start_to_apply`

On real processes the first case now peaks at 97 to 131 MiB in three runs, and the one with ten restarts at 131. After 216 MB of writes spread over 3,000 groups, the peak was 177 MiB.

## Cost

At most one more flush for each buffer's worth of log, which is 16 MiB or more. Writes that fill the buffer bring their own flush sooner. The effect on latency was not measured.
