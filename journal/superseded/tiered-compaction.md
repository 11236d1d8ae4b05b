# Merging in tiers, and only as fast as needed

**Status:** superseded in 0.2: [the entry on the state store](../07-state-store.md) says how tiers are merged now.

**Problem.** Every scenario that wrote much missed its thresholds, and [holding heavy work back](compaction-debt.md) had only stopped the
collapse. RocksDB's own account of `move-off` showed why: one node flushed 368 MB and compacted 4,737 MB. Writes are spread over all
groups, so each merge of level 0 rewrote the whole of the next level, which had swollen to 1.7 GB. All five nodes sat at their limit of
100 MB/s, whether or not they needed to.

All figures are single runs on a 32-core Xeon whose five nodes share one virtual disk. Times are quiet p99 on the stressed node, in ms.

## Levels or tiers, and a fixed pace or one that follows need

| | `move-off` | `move-on` | `storm` in cleanup: p99, p99.9, worst second |
|---|---|---|---|
| Levels, 100 MB/s (8d71906) | 30 | 414, at 7 groups/s (another machine) | 6.3, 18, 70 |
| Tiers, 100 MB/s | 7.6 | | |
| Tiers, paced by the number of runs (5807d72) | | 9.9, at 18 groups/s | 5.5, 7.7, 7.5 |
| **The same, eight runs at a time, and governed** (a1d77c5, through the page cache) | | 6.5, at 30 groups/s | |

The last row also lets a node receive 96 MB/s of snapshots instead of 64, which could never have given 25 full groups a second. It
sends only 32, which stretches the storm's wave from 4 s to 9.

I had written that the pace could not be changed through RocksDB's C interface. That is true of its rate limiter. But a compaction
filter sees every value that is merged, and may sleep. The pace is 24 MB/s with up to 12 sorted runs, and doubles with every five more.

Tiers cost room, up to three times the data if it is overwritten, and more filters to probe. Those now have 14 bits a key.

Two more designs were weighed and not built. Keeping values out of the tree would write them once, but scatters a group that grew slowly
over as many reads as it has entries, and a move must read them all. Ingesting a snapshot as a finished table stops all writes for a time
that grows with the number of tables, of which a full node has 30,000.

These single runs flatter the moves: [the results](../data/version-0.1.csv) have later ones, which miss.

## Through the page cache, or past it

A quarter of compaction's time went into filling fresh pages, so I expected direct I/O to win (7d9b68b, removed in 04462ef).

| | Through | Past |
|---|---|---|
| `storm`, wave, alternating | 6.4, 5.5 | 5.4, 6.6 |
| `storm`, cleanup | 5.6, 5.1 | 5.1, 5.9 |
| `move-on` | **6.5** | 10.9 |
| `move-off` | 19.7 | 13.7, at 19 groups/s |
| `cold` | 7.1 | 6.6 |

It doubles the disk's traffic, and wins nothing that can be told from noise. Both `move-off` runs had stretches in which the disk gave
only 200 to 250 MB/s and stalled for over 100 ms at a time. They tend to follow the 12 GB of filling, so I suspect the host's write cache.

## Two hazards that this brought

**Runs piled up to 128, where RocksDB stops all writes.** `cold` fills 240,000 groups with 30 KB each. No group is hot by that, so
nothing paced it. The gateway now refuses writes over 4 KiB while compaction is far behind (3167f05). The count then stayed under 50, and
`cold` went from 9.7 to 6.6.

**Deleted tables filled a small disk.** They are freed slowly, and a merge in tiers deletes gigabytes at once. On an 8 GiB disk 2.9 GB
were waiting, with 0.3 left. They are now freed without pauses when room is short (04462ef).

## Wrong guesses

- That the machine's stalls came from handing freed pages back to its host. They did not coincide.
- That RocksDB's self-tuning limiter would smooth the flushes. `storm` gave 5.5 and 6.1, against 6.0 and 5.9.
- That a run of 1,000 deletions should mark a table for compaction. While a cluster grew, that caused over half of all table writes.
