# Three beats for a write, and none wasted when cores are short

**Status:** in use. It changes [the beat](21-beat.md) and the rule for opening [lanes](201-lanes.md). [The storm after these changes](investigations/storm-0.4.md) has the runs of the whole.

## The problem

With lanes, a calm write's median rose from 2.9 to 3.8 ms, where the limit's is 2.2. And on 16 cores the storm had a p99 of 9 ms, though its hot groups got only a third of their writes.

## Where a calm write's time went

A write met four lanes' rounds: the leader's, the follower's, the follower's again after its sync, and the leader's again. At each it waited half a beat, and then for the round to reach its writing.
The beat was always at its longest, 450 µs, and the kernel's timer slack made that 500. The lone lane was busy for 82% of it.

These are medians in ms, on a quiet virtual machine with 32 EPYC cores. The totals and the node's log are measured. The other cells are estimates from the beat and the node's stages, made to add up.

| Part | Limit | With lanes | Why it is more than the limit's |
|---|---|---|---|
| The client's pacing, and two trips | 0.3 | 0.35 | |
| The leader reads, drafts and sends | 0.15 | 0.45 | Half a beat, and a round's turns |
| The follower reads, drafts and calls the log | 0.15 | 0.4 | The same |
| The log: waiting for a thread, the write, the injected 1 ms and the flush | 1.4 | 1.75 | Three threads took 1.5 ms for each sync, and a round came every 0.5. So one was seldom free. |
| The follower acknowledges | 0.05 | 0.4 | The log handed the job back to the lane. |
| The leader reads, compares receipts and replies | 0.15 | 0.45 | Half a beat, and a round's turns |
| **In all** | **2.2** | **3.8** | |

The cross-check costs no wait of its own: the receipt travels with the acknowledgement. Storing follows the reply. So the cause was the beat, as suspected, together with the hop back from the log, which 0.3.1 did not have.

## What each change gains

The settings took turns every 600 ms, within one calm run of 36 s and within the calm of one storm. So they share flushes and the host's moods. Cells are all nodes' quiet p50 and p90 in ms.

| Setting; each row adds to the one in bold above it | Calm run | Storm's calm | Its cores, over five nodes | Storm's hot window |
|---|---|---|---|---|
| **As it was** | 3.78, 4.6 | 3.68, 4.3 | 6.2 | 4.29, 5.3 |
| Four syncs overlap | 3.62, 4.4 | | | |
| **The log's thread acknowledges** | 3.58, 4.5 | 3.55, 4.2 | 6.5 | 4.35, 5.2 |
| **Four syncs overlap** | 3.52, 4.4 | 3.42, 4.0 | 6.6 | 4.16, 5.3 |
| Six threads, at the same spacing | 3.55, 4.5 | 3.49, 4.0 | 6.9 | 3.74, 4.5 |
| Six threads, closer together | 3.52, 4.5 | | | |
| No timer slack | 3.42, 4.4 | | | |
| A longest beat of 300 µs | 3.33, 4.3 | | | |
| Of 200 or 250 µs, and no slack | 3.17, 4.4 | 2.85, 3.4 | 9.2 | 3.42, 4.6 |
| A second lane | 3.36, 4.4 | 3.23, 3.9 | 8.8 | 3.65, 4.4 |

A cell of the storm has only one or two turns. A second lane that had opened stayed open through later turns, so the short beat's 2.85 ms and 9.2 cores are probably those of two lanes. That also spoiled the calm run's figures of CPU.

## The choice

- **The log's thread announces a sync of up to 64 jobs,** and writes the acknowledgements. This is flat combining: whoever holds a lane's announcer takes all of its durable jobs, so their order is kept. A larger sync is left to the lanes, so that the log does not become a serial stage at the peak.
- **Four syncs overlap.** More gained nothing.
- **The longest beat is 300 µs, without slack.** No pause at all would cost each node the rest of a core.
- **A lane knows how long it waits for a core,** from the kernel's figures for its thread. As that grows from 8 to 30% of its time, the longest beat doubles. That wait is also left out when lanes are opened ([bug 771](bugs/771-lanes-open-for-want-of-cores.md)).
- **A lane closes by the mean wait that the others would then have.** Before, one slow interval in twelve kept it open.

So idle cores are spent on latency, and scarce ones are saved. A CPU limit should count as scarcity too, since a throttled thread is waiting for a core. That was not timed.

**Together they took the calm median from 3.7 to 3.1 ms, for about 45 µs more CPU a write,** most of it in the log's threads. The hot windows' median fell from 4.0 to 3.4. On 16 cores the worst window's p99 did not move.

## Considered, and left

| Option | Why not |
|---|---|
| Run a round's appends, proposals and answers as separate batches, each with its own writing | By calculation it gains under 0.1 ms for one hop, and delays the others. |
| Flush the disk's cache during the injected delay | It would shorten only the benchmark's syncs. |
| Always keep two lanes open | It gains 0.2 ms for a third more CPU. `--min-lanes 2` does that. |

**A wrong guess.** I expected the log's acknowledgements to save the whole of their hop, 0.4 ms. They saved 0.15 to 0.2, and nothing at the median beside hot groups. The log's thread has to write the packets on a cold core.
