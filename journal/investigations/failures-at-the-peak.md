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
