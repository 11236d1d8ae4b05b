# The checkpointer waits until entries have been applied

**Status:** in use. At 300,000 records a second it takes a third of the CPU that it did, and no longer stops the log.

## The problem

The checkpointer decoded every commit as soon as it was synced. No entry had been applied by then, so it copied each into its group's record, where a quiet group's stayed until the next checkpoint.
That was 4.8 µs of a calm write. At 300,000 records a second over 240,000 groups it fell behind, and the log waited for it.

What it writes was never the trouble: a group whose term and vote are as saved gets no write at all.

## Options

| Option | Outcome |
|---|---|
| Keep only where entries lie, and read the log again at a checkpoint | Not built. A group without a majority would have the log read beside its syncs. |
| Ask the replicas for what they have not applied | Not built. It would read nothing, but the store would depend on turns of the replicas. |
| Read only a record's outline, and pass over it if it has been applied | No gain by itself, since hardly any has been |
| **The same, once a commit is 50 ms old** | Below |

These are three runs each of `cargo run --example load -- log DIR 300000`, by turns, at a load average of 40. The first row also has the earlier log.

| | CPU a record, µs | Peak memory, MB | The log's p99, ms |
|---|---|---|---|
| Before | 2.5, 2.1, 2.3 | 869, 825, 740 | 1,553, 1,420, 908 |
| Outlines | 2.5, 2.5, 2.5 | 563, 466, 383 | 142, 8.8, 9.1 |
| **Outlines, and 50 ms** | 0.75, 0.83, 0.92 | 189, 194, 221 | 9.4, 4.0, 10.5 |

In a quieter pair the p99 was 147 ms before, and 2.7 after.

## What is left

A record costs two lookups that miss the cache: how far its group has applied, and its ballot. The first of them is over half of the time.
A group's first record under a new ballot is still decoded. In 10 s at 20,000 a second most records are such, and cost 1.5 µs where they had cost 1.6.
An entry that is applied later than 50 ms after its sync costs what it did.
