# Failures at the peak

**The question.** At the full quiet rate with payments, and 240,000 replicas a node, does any request miss a deadline of 2 s when a node or a zone is killed, paused or restarted?
Is quiet p99 under 10 ms again within 5 s, or within 10 s for a node that is lossy or slow? Does a second failure soon after do worse?

## How it was run

One machine of 32 virtual cores held the nodes and the load, with 1 ms added to each sync. Five nodes took 33,333 quiet writes and 20,000 payments a second, and the six in three zones took 40,000 and 20,000.
That leaves only a third of the cores idle before any fault, and a quarter with six nodes. A node that restarts takes its cores from the others, which it would not on its own machine.
These are single runs of release builds. The host stole under 0.8% of the time, and no answer was wrong.

The runs with loss and delay had each node in a network namespace, behind a router that dropped or held packets, and their data in memory.

## The first runs

They had [permits](../300-permits.md), [abdication](../301-abdication.md) and [sifting](../302-sifting-a-sweep.md), but not the last change of each of the first and third, nor the fixes of [the client's limit](../bugs/821-client-limit-sticks-at-varied-latency.md) and of [the reviews' backlog](../bugs/822-requests-wait-behind-reviews.md).
Each cell has the quiet p99 in ms, of the first 5 s after the event and of the next 5 s. It was 7 to 9 before.

| Scenario | Failure | Return | Second failure | Second return | Deadlines missed |
|---|---|---|---|---|---|
| `payments-failures` | 28, 6.0 | 28, **21** | 54, 9.6 | 35, **25** | **One** statement, of 3.1 million requests |
| `payments-pause` | 287, 6.1 | 39, **14** | | | None |
| `payments-slow-node`, in windows of 10 s | 61, 8.5 | | | | None |
| `payments-zone-failures` | 56, 6.5 | 65, **66** | inf, **10.2** | inf, **inf** | None but two until the first return, and then **135,000** |
| `payments-restart-all` | | inf, inf, **inf** | | | **94% of payments and 32% of writes,** from 10 to 15 s after the start |

- **A killed node's groups all had leaders within 1 s.** The slow node led nothing 6 s after it began to stutter, and 2 s after it was found.
- **With 5% loss** on one node, at 10,000 payments a second, it was found after 4.5 s and led nothing 2.5 s later. Quiet p99 was about 280 ms until then, and then 7 to 14, against 5 before. No deadline was missed.
- **With 5% loss on one link,** payments' p99 was 17 ms over those 10 s, against 7 before, and that of transfers 14. They were 158 and 88 in the worst single seconds, before the link was found late.
- **Across zones 30 ms apart,** three quarters of 3,000 payments a second missed their deadlines on idle nodes. That was the client's fault.

**So the targets are met for a first failure, and missed for every return.** The later fixes have not been timed on a quiet machine, and nor has the build before these changes.
On a crowded one, that build took 12.6 s to fail over where the first with permits took 2.1.
[The check of the upgrade](../checks/upgrade-0.4.md#payments-after-a-restart-of-all-nodes) later traced the restart of all nodes.

## Smaller runs, on a crowded machine

**Zones 30 ms apart,** after the client's fix. Three nodes had only 3,000 replicas each, and took 900 writes and 1,500 payments a second from a client in one zone. The load average was 110 on 32 cores.

| | Writes | Reads | Payments to busy accounts | Transfers |
|---|---|---|---|---|
| The limit for a leader in another zone, ms | 60 | 60 | 90, with the neighbour's answer | 60 to 90 |
| p50 and p99, ms | 68, 92 | 65, 84 | 100, 130 | 82, 122 |
| The longest wait when a node was paused, ms | 655 | 582 | 1,081 | 1,180 |

No deadline was missed. The run at full size, before that fix, had a median of 115 to 133 ms for writes, and took 6 s to fail over. Neither is explained, and it was not repeated.

**Open files rose for half an hour.** Five nodes with 10,000 groups made 30,000 moves under a light load, with no wrong answer. The most that a node had open was 114 at first,
525 after 10 minutes, 728 after 20 and 1,018 after 30. Each node's count fell by half or more now and then, so they are not simply leaked. Memory grew from 125 MiB to about 250. The cause was not looked for then.

**They are tables, and they level off at a quarter of the limit on open files.** Every table stays open, and a small copy that arrives alone lands at the bottom as tables of its own. A merge takes those only if their keys are written again,
which is why the count fell now and then. `compaction/join.rs` joins them once there are more than a quarter of the limit. That is 5,000 under a limit of 20,000, which the run above never reached.
To check that, four nodes with 6,000 groups and a limit of 1,024 made 4,200 single moves in eight minutes. A node's tables reached about 240 after 800 moves, and no sample ever had more than 257.
Its sockets stayed at 31, and its other files at 76 or 77. The growth in memory was not looked into.

**The outage of 100 s under changing delays did not recur** in one run of the recorder: six nodes in three zones, 60 groups, 110 s, one-way delays that changed between 0 and 40 ms, and 14 faults.
The longest gap between answers to `Now` was 6.6 s. Of 74,410 attempts to write, 18,580 ran, and 27 moves ended well. The only objections among 600,248 judgements were to 1,551 writes without ids, which 0.4 refuses by design.
`trial-balance` could not be used, as the workload's balances are not all numbers. The cause of the first outage was never found, so this does not show that it is fixed.
