# 220. Past capacity, keep the queue where a refusal is cheapest

## The problem

Version 0.3.1 collapsed under overload. On a quiet machine, at 2, 5 and 10 times capacity, `flood-writes` was served 56, 37 and 10% of capacity, and 3.5 million outcomes were unknown.
`flood-payments` was served 82, 60 and 69%, after waits of 0.8 to 1.5 s. Hardly anything came back as `BUSY`. Requests died of their deadlines in the queues of clients and sockets.
With every read slowed by 2 ms, 12,000 cold overwrites a second were served at 370 to 650 a second, since nothing saw the apply pool's queue, and timeouts passed for spare room.

## The design

[The manual](../docs/internals/overload.md#admission-control) describes it. The idea of a standing delay is CoDel's, and the delay is estimated as in PIE.
CockroachDB paces leaders by their followers with tokens on each stream. Here the followers' delay rides on heartbeats, and costs a write nothing.
The client's queue is adaptive LIFO, and its retry budget is a token bucket, as in gRPC. An empty budget slows retries and does not end them, since the clients promise to wait out `BUSY`.

## What was measured

All of these are single runs of the quick profile, on a machine with a load of 100 to 170 from other work. They show a direction, and no more.

| Cold overwrites, 12,000 a second offered, no retries | Served a second | `BUSY` a second, of 10,000 | Served once the load has fallen |
|---|---|---|---|
| 0.3.1, on another day | 370, 650 | 0, 9 | 27%, 57% |
| With the node's two changes, which were not timed apart | 4,030 | 6,730 | 98% |

The median wait of those served was 170 ms. Before the flood, at 2,000 a second, 4% were missed, while the median wait was 39 ms.

| `flood-payments`, each row adding to the one above | Served, of capacity, at 2, 5 and 10 times | Median wait, ms |
|---|---|---|
| A limit that starts at 1,024. A call that is overtaken stops counting after 250 ms. | 67, 33, 37% | 890, 1,200, 1,280 |
| It starts at 128, and such a call counts for eight mean latencies. | 113, 87, 139% | 530, 870, 890 |
| It is reviewed once in a round trip, and is not forgotten while it drains. | 75, 72, 51% | 460, 720, 970 |
| While shedding, the first answer is not trusted as the latency of an empty node. | 88, 89, 88% | 200, 1,250, 650 |
| Shedding lasts 2 s. This run also had standing prepares. | 171, 129, 127% | 440, 190, 260 |

Shares over 100% mean that the machine was less disturbed than in the window that measured capacity, or that its 512 open calls did not fill the nodes.

The Python client paid none of 40,000 transfers that were gathered at once. It now paid 19,811 and said `Busy` for the rest, where 500 workers paid 12,691 in 5 s. At a load of 150 it still paid none, since starting the tasks took all their time.

## What failed

- **Timing each wait as it ends, as CoDel does.** That signal is a whole wait old. In a model with ten times too much work, median waits swung to 130 to 830 ms, and the settings with the shortest waits left the pool idle a seventh of the time. The queue's length over its pace has no such lag, and keeps the pool full.
- **Reviewing the client's limit only by the clock.** Refusals come back at once, so a limit a little too high brought 1.8 refusals for each call served, in a model. And growth every 20 ms is far too fast when a round trip takes 500.
- **Learning an empty node's latency from the first answer.** A client that joins a flood learns the flood's delay, and then defends it. In a model of eight clients the median wait was 2 s. It is now under 0.3 s there, where the least limits alone make 64 ms.

## What was argued, and not built

- **Always serving the newest first.** A fixed number of workers would then starve some of their own calls, all of which could have been served in order. So the order turns only once a sixth of the calls run out of time. The price is that a flood's first deadline's worth of calls wait long, and so do all under an overload of less than a fifth.
- **Pacing by every follower.** One sick disk would slow the whole cluster, so only fit ones count.
- **A gateway that stops reading while it sheds.** It would hold up the quiet requests on the same connection.

## What is left

- Python, Go and TypeScript have fixed bounds, and serve the oldest first. Under a lasting flood their served calls wait for most of their timeout.
- A group counts as cold by its latest request, so its first cold request is always let in.
- One group that is flooded with cold writes can still hold seconds of work, since the pool's queue is then short.
- The simulator's appliers share no queue, so the refusal is tested by a model in `core/admission`, and not by seeds.
