# Fewer bytes in a storm, and no bursts on a slow disk

**Status:** in use. The storm writes less, by exact counts. Too few runs had a quiet host to show what each change does to its p99.

## The problem

The storm missed 10 ms in three runs of ten, mostly in [the disk's slow spells](266-slow-spells.md). We sampled the disk's counters every 5 ms, and each thread's written bytes four times a second.
All runs here are `quillmark bench storm --short --scale 1` on a virtual machine with 32 EPYC cores, without link-time optimisation or the compiler's profile. Every answer was right.

## What a spell is

- **The disk does not stop. It takes only 115 to 200 MB/s.** In 23 runs, only two had a gap of over 14 ms, of 16 and 43 ms. The first twelve looked for gaps between any requests, and the rest between writes. So the seconds with a p99 of 50 to 130 ms are queues of our own requests.
- **Frees are not the cause.** The second of 130 ms had no discard, and nor had that of 51 ms.
- **Flushes fill the queue.** Around the worst second of each of six runs, flushes wrote 95 to 130 MB, the logs 75 to 150, and merges under 30. The host disturbed four of those runs. In the worst, one node flushed 69 MB, which is nearly its whole pace, and the p99 was 131 ms.
- **On a quiet host a spell began after 16 to 21 GB had been written,** when the nodes' files took 8 to 11 GB. Neither figure predicts it better than the other.
- **The log is the largest writer.** Of 20 GB, the logs wrote 9.3, flushes 6.1, merges 2.1 and incoming copies 0.6. The file system's own writes are most of the rest.

So the quiet writes alone need about all that the disk takes in a spell, and their p99 is then 8 to 10 ms. Any burst on top of them breaks the promise.

## The changes

| Change | Why | By itself |
|---|---|---|
| A flush that is over 8 s old keeps a quarter of its pace while syncs are late, and not all of it | Five nodes at 64 MB/s each are twice what the slow disk takes. | Not shown |
| Purges, and the merges that they hurry, also fall to a quarter | Each merge on the node went at 100 MB/s or more, and only in the cleanup. | Not shown |
| Entries, history and heads are merged whole when the newer runs are six times the oldest, and not three times | A young table was rewritten whole at four runs, though like runs are otherwise left until there are seven. | The calm writes 112 to 148 MB/s in place of 153 to 175. [The planner's model](268-small-steps.md#tried-and-left) gives 13% fewer rewrites, for 4% more runs. |
| [Checkpoints share flushes](269-checkpoints-share-flushes.md), [weak compression is kept](270-bytes-of-a-posting.md), and [merges find their spares](bugs/772-merges-take-no-spares-after-a-purge.md) | They were built earlier, and had not been timed. | Together, 7.7 to 7.8 GB are written before the calm in place of 8.0 to 8.2. |

Together they take the bytes that are written by the end of the calm from 9.5 GB to 8.5. Part of that gain is only put off, since the first large merge comes later.

## The runs

They ran by turns, on two machines. Latencies are the stressed node's p99 in ms. Runs in which the host took over 5% of the cores' time are given last.

| Variant | Limit; most stolen, % | Calm, hot, wave, cleanup | Worst second | Hot writes in the cleanup, thousands/s | Written, GB |
|---|---|---|---|---|---|
| **First machine:** as it was | 2.8; 0.1 | 4.7, 6.3, 6.6, **14.3** | 133 | 62 | 19.9 |
| | 2.8; 0.1 | 4.7, 6.7, 6.7, 8.1 | 11 | 84 | 21.4 |
| The earlier five changes, with [small steps](268-small-steps.md) | 2.8; 0.1 | 5.6, 5.4, 6.8, 7.5 | 12 | 96 | 21.1 |
| | 2.8; 0.5 | 5.4, 6.0, 6.8, 9.5 | 22 | 72 | 19.8 |
| Those, with flushes and checkpoints of half the size | 12.7; 0.3 | 5.8, 6.2, 7.2, 7.1 | 10 | 95 | 22.0 |
| | 2.8; 0.2 | 5.6, 5.8, 7.0, 7.9 | 15 | 94 | 21.9 |
| | 2.8; 0.2 | 5.1, 5.6, 7.1, **14.3** | 50 | 73 | 20.7 |
| Those five, with merges that can wait almost stopped | 2.8; 0.1 | 4.5, 5.2, 7.1, 5.2 | 9.5 | 121 | 19.5 |
| | 2.8; 0.4 | 5.4, 5.9, 7.0, 5.6 | 8.3 | 144 | 19.6 |
| | 2.9; 0.7 | 5.1, 5.1, 6.8, 6.5 | 10.5 | 104 | 18.9 |
| **Second machine:** as it was | 3.2; 2.5 | 5.4, 6.9, **25, 24** | 47 | 45 | 17.0 |
| | 2.9; 2.8 | 5.5, 7.5, 7.4, 6.5 | 8.6 | 114 | 20.0 |
| All that was adopted but the later merges | 2.9; 3.4 | 6.6, 7.0, **17.2, 26** | 47 | 57 | 17.1 |
| **All that was adopted** | 3.7; 0.9 | 5.3, 5.6, 8.3, 7.9 | 12 | 102 | 20.0 |
| | 3.4; 2.2 | 5.4, 5.6, **18.7**, 6.5 | 24 | 114 | 20.0 |
| | 3.0; 3.0 | 5.2, 7.2, 7.9, 7.3 | 8.8 | 69 | 16.3 |

Seven more runs lost 9 to 36% of the cores' time, and all missed. Their worst windows were 35 and 42 ms as it was, 35 with small steps, 14 and 44 without the later merges, and 10.1 and 24 with all that was adopted.

On [full groups](investigations/wave-on-full-groups.md), two runs with the changes served 97.9 and 99.93% of quiet writes in the wave, and 100 and 98.7% in the cleanup. Two without them served 99.84 and 98.9%, and 99.95 and 99.96%.
The first with them also missed 16% in its calm, on a disk that was slow from the start. That did not recur, and was not traced. The host was noisy around all four.

## Tried, and left

| Option | Why not |
|---|---|
| Small steps and small files | The nodes' files took about a tenth less, but the spells came no later, and the calm's p99 was 0.7 ms worse. [The patch](unfinished/README.md) is kept. |
| A flush stops giving way once the log has no spare file | It was among the earlier five. It takes the whole pace back on a slow disk, which is the burst that we were removing. |
| Flushes and checkpoints of half the size | They shorten the log, but merges write that much more. |
| Stop the merges that can wait while groups are hot | It was the best variant, but only because a short storm ends before the debt is due. A longer one would pay it at a pace that cannot give way. |

**A wrong guess.** We expected a discard that waits for the host's cache to hold up the disk's one queue. The counters show no such stall.
