# 380. Serving quiet writes through a wave on full groups

**Status:** in use. Four waves served 97.9 to 99.93% of quiet writes, against 88 to 99.96% before. **Both aims, 99.99% and 10 ms, are still missed where four nodes share one disk,** and the wave takes up to twice as long.

## The problem

[The large wave of `storm-full`](investigations/wave-on-full-groups.md) served 95, 88 and 99.96% of quiet writes, which was worse than 0.3.1. With tight memory on six machines it served 31 and 44% ([bug 881](bugs/881-a-wave-evicts-the-filters.md)). No cause was known.

## How it was traced

[A small scenario](investigations/wave-on-full-groups-small.toml) has 600 groups, a wave of 300 and under a third of the rates. It takes about two minutes:

    quillmark bench journal/investigations/wave-on-full-groups-small.toml --scale 1 -v

With `memory_mib = 700` it shows the page faults, and with `accounts = 7_000` as well it shows the evicted filters. Each thread's faults, reads and CPU were sampled from `/proc`, beside the nodes' metrics.
These runs had 12 cores of a machine with a load of 80 to 360, so **only their counts mean anything.** Each figure is one run.

### Memory

A node within 256 MiB of its limit returned every freed page at once ([bug 980](bugs/980-freed-pages-in-a-wave.md)). That is why the snapshot threads were so costly. The same freed pages, while they were kept, called in the loan that held the filters.

| In the wave, with `--memory` of 525 MiB | Before | With the changes to memory alone |
|---|---|---|
| Page faults a second in snapshot threads, at about 30 moves a second | 67,000 | 17,000 |
| In the apply pool; in the log's threads; in the lanes | 20,000; 5,300; 900 | 1,300; 400; 200 |
| The kernel's part of the snapshot threads' time | 62% | 42% |
| CPU for a move, ms | 70 | 51 |

Only the first of those builds had the compiler's profile. Freed pages were then kept for 0.5 s, and now are for 2. With 7,000 accounts in each group, 3.2 of 28 MB of filters were evicted before. With all of this entry's changes none were, at a resident size of 453 MiB in place of 436.
The three parts of [that fix](bugs/881-a-wave-evicts-the-filters.md#fix) were not measured apart.

A profile of the heap found 300 MB in use on a node whose resident size was 509. Staged copies were 11 MB of that, and readers 7. **So a wave itself holds little.** The rest of what it takes is the allocator's, and the filters and balances of the new replicas.

### Reads

A move read its group in one pass only if it got one of a few permits. The others sought every run again for each 256 KiB, in reads of 8 KiB. A move now waits up to 3 s for a permit, and gives it back as soon as its chunks have gone. Repairs do not wait.

| For a move of about 1.9 MiB | Before | With this change and the slower pace |
|---|---|---|
| Reads, with those of sockets | 310 | 62 |
| MiB read | 4.0 | 2.6 |
| CPU, ms | 51 | 38 |

### Which rule refused the quiet writes

There were two. The gateway's least window was full at a delay of about 40 ms, which [entry 390](390-admission-on-a-starved-node.md) deals with. And a leader refused a group's writes for that group's cold reads ([bug 981](bugs/981-cold-reads-refuse-writes.md)).
The second has no counter of its own, but it is what remains of `BUSY` after the gateway's. At full rates that was 1,300 a second before any change, when 1,400 quiet writes a second were missed. With all the changes but its own fix, it was 50, when 42 were missed.

### The pace of heavy work

| Rule | Before | Now |
|---|---|---|
| The least pace of moves | 48 MB/s | 12 MB/s, while the p99 is over 8 ms and a quarter above that before the wave. Empty snapshots keep their old pace, and so do many streams at once, which would time out. |
| Hot groups on a node that had met its target | Kept 55% at any p99 that outlasted a pause | Fall to a fifth while the p99 is over 9 ms |
| Heavy work while compaction is behind | 42%, right up to the debt at which the node refuses all writes | Halved for each four more runs |

These have tests in the controllers' models, and were not timed apart. An earlier controller of this kind was dropped because it slowed moves on any noisy host. This one compares with the p99 from before the wave.

## At full rates

These are single runs on 32 cores that did nothing else, with [the earlier settings](investigations/wave-on-full-groups.md#how-it-was-run), and no compiler's profile. Only the last two began with restarts. All but the first also have entry 390's change.

| Build | Quiet p99 in the calm; beside hot groups; in the wave; in its cleanup, ms | Served in the wave; in its cleanup | The wave, s | A move's CPU, ms |
|---|---|---|---|---|
| 99744f9a, before | 15; 46; inf; inf | 94.7%; 98.4% | 36 | 89 |
| With memory, reads and pace | 8.5; 7.7; 29; 19 | 99.84%; 99.95% | 66 | 46 |
| The same and five other changes to the store, on a disk that was slow from the start | inf; 29; inf; 22 | 97.9%; all | 38 | 46 |
| 399d7813, with all of this entry. The host stole 19% beside the hot groups, and 5% in the wave. | 12; 49; inf; 30 | 98.9%; 99.96% | 30 | |
| The same and those other changes. It stole 7% in the wave. | 6.0; 7.4; 71; inf | 99.93%; 98.7% | 59 | 48 |

In the third and fourth rows the node was already slow before the wave. So the throttle took the delay for the host's own, and moves went twice as fast. The fix of bug 981 is in the last two rows only, and they are too disturbed to show its gain.
One small run with the first three changes was also worse than the old build's, at 91% served against 98%, when the machine was much more crowded.

## Wrong guesses

- **That a moved copy is written several times.** A trace of every ingestion and merge showed that it is written once, straight into the bottom run, and passes through neither the log nor the spool.
- **That a lane blocks in the store.** Of 21,000 times that a node's lanes slept in a wave, none was in RocksDB or in a read. About 200 were at the locks of the log, the links and the gateway, and 435 were the lane changing its core after a long round.
  The profile was flat. Long rounds are probably the batches that follow a slow sync: at full rates they fell from 2.1 s a second to 0.5 as the log's stalls fell.
- **That huge pages take the memory.** Without them the resident size was the same. They stay off on small nodes, where one fault could bring in 2 MiB that had just been returned.
- **That a lazier plan of merges would spare the disk.** The planner was run in a model with the real rules for debt and pace, on 300 flushes. While merges are throttled they rewrite each byte 1.9 to 2.2 times, and with ten runs to a merge 1.9 to 2.0. Tolerating five more runs as well gave 1.8 to 2.0.
  Only on an idle disk was there a gain, from 2.45 to 2.0, by not narrowing merges at a small debt. Nothing was changed.

## What is left

- **The disk.** In the second row's wave the four nodes wrote about 300 MB/s, half of it in merges and only 33 in moves, and read 340. After about 18 GB this disk takes 120 to 200. Slower moves cannot cure that. A node with its own disk asks for a quarter as much, and that was not run.
- **A slow spell just before a wave excuses the wave,** however slow the spell was. A fixed ceiling on that excuse would hold the moves of distant zones at their least pace for ever. The better signal is probably that quiet requests are being refused. Neither was built.
- A follower's debt does not slow the hot groups that other nodes lead.
- A write waits for a cold read of its own group that came before it.
