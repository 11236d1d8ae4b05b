# 165. A small node passes `--memory` as it restarts

**Status:** open.

**Found by** a tester of [bug 156](156-short-deadlines-after-a-jump.md)'s fix, on real processes.

## How it showed

A node with 256 MiB took 200 MB of writes that overwrote one key, and used 75 MiB. It was killed, and used 460 MiB as it started again, in 3 runs of 3.
With small writes and many restarts it reached 557 MiB, and 0b2396f reached 650. No data was lost. A node whose control group allows less would be killed at each start, which was not tried.

## Cause

A start holds in memory every entry that the state store had not flushed, and the peak was about twice their size. Writes that overwrite each other hardly fill the store's buffer, so only a checkpoint brings a flush.
The log between checkpoints is a sixty-fourth of the disk, up to 256 MiB, whatever the memory (`store/options.rs`).

## What was tried

Capping that interval at the store's share of memory made the reproduction pass. But a checkpoint waits 2 s for its flush, so with a restart every 5 s the node still reached 309 MiB.
The cap also changes when every small node makes checkpoints, and has not been through the fault tests, so it was left out. A whole fix would read the entries from the log as they are applied.

## Test

`known-issues/plain/replay_takes_the_memory.py` is expected to fail, on a disk of 16 GiB or more.
