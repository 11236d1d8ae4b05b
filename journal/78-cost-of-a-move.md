# What a move costs

**Status:** in use. A full group's move takes 17 to 21 ms of CPU, where the aim is 5. **No change here was shown to lower the wave's p99:** the machine had a load of 20 to 110 on 32 cores, and
the calm's own p99 ran from 6 to 78 ms.

The runs had five nodes, 40,000 groups and 200 quiet writes a second, and moved 2,000 empty groups or 200 full ones. Each figure is one run. CPU grows with the crowding, so trust the counts.

## The changes

| Cause | Change | Before | After |
|---|---|---|---|
| A transfer handed its thread's other tasks on about a dozen times, and twice more for each chunk, whether or not it could wait. On a crowded machine each time made a new thread. | That is done only where it may wait. A group is read in one go, straight into its chunks, and small frames share a packet. | Snapshot threads in an empty wave: 67, 198, 605, 142. Their switches a move: 21, 21, 19, 21. | 59, 43, 36. Switches: 7.5, 9.6, 5.6. |
| | The same | CPU of those threads and staging for an empty move: 1.1, 1.2, 1.0, 1.3 ms | 0.70, 0.78, 0.52 |
| | The same. Staged files also got cheaper filters, which is about 1 ms of it. | For a full one: 26, 36, 26 ms, and 76, 142, 91 switches | 17, 21, 21 ms, and 50, 56, 65 |
| A wave cuts the map into 4,000 spans, and every quiet write looks its group up a score of times. It was the only function on the pollers that grew much in the storm's wave: from 28 to 96 ms a second. | A node of the tree is searched from a guess, and not by halving. | Three lookups on a cold cache, with 2,000 random cuts: 563, 548 ns. With none: 78, 74. | 229, 251. With none: 35, 34. |
| The map prefers the newcomer from the start. So a write went there, then to a follower, and then to the leaving leader. By calculation that is up to 0.85% of the stressed node's writes in the storm. | The map names an interim leader, which the Rust client tries first. | Two redirects | None until the lead has passed, and then one |
| The moves' own messages took turns on the poller. | Those that no client waits for go to the other workers. | The other workers had 9% of the pollers' and workers' time outside the kernel | 29% |
| About 70 copies share their files, and so became durable at once. Each then had three entries to commit with the stressed node. | Each is handed to its replica 460 ms after it came. | That time swung between 12 and 71 ms in each 40 ms | 43 to 60 |

**The last two cost CPU on an idle cluster,** since fewer moves share a sync or a wake-up: 2.8 s outside the kernel for the wave, against 2.1. They also make it about 0.35 s longer.
Under load the moves should ride on the quiet writes' rounds. Eight runs at 12,000 writes a second, with each on and off, were lost in the noise. [This patch](78-bursts-on-the-poller.patch) turns both off.

A move takes 51 turns, 39 messages and 7.4 rebuilds of Raft's state. A full one reads 1.7 to 2.1 MiB and writes 2.2, where the group has 2.2 with its keys.
Tests hold those to ceilings: `black_box/move_counts.rs` and `a_move_reads_and_stores_hardly_more_than_its_group`.

## Where a full move's time goes

By profile, snapshots and staging take about half each. A third of all is the kernel, with 17 direct reads and as many writes of 128 KiB, and the pacers' sleeps. Compression is a seventh.
The rest is RocksDB's iterator and builder, copies and checksums, none over 6%. Getting to 5 ms takes a store that sends its bytes as they lie.

## What was not done

- **Not compressing a copy that does not shrink** would gain about 2 ms. But the benchmark's values are random on purpose, and a ledger's are not.
- **Fewer messages.** The notices that follow the map's two edits are about 4 of the 39. They are off the poller, and restarted followers rely on a review's notice.
- **A write that meets a leader transfer** waits for about four syncs, and one in joint consensus for two. By calculation that is one or two writes in the storm's whole wave.
- **A newcomer that redirects to the leaving leader** would spare other clients one hop. But a leaving replica that has no copy either would send them back, for ever.
