# 390. Admission on a node that runs in fits

**Status:** in use. It fixes [bug 985](bugs/985-unknown-outcomes-on-a-starved-node.md), and bounds [entry 340](340-probing-at-short-delays.md).

## The problem

After entry 340, one run on twelve machines had 147,000 late or unknown outcomes, against 400 before. They fell on nodes whose hosts took over a third of their time.

To reproduce that, three nodes with 40 ms added to each sync took 30,000 writes a second, with a deadline of 1 s and no retries. After 3 s, one node was confined to one core, and stopped and continued by signals every 55 ms.
Temporary counters in its gateway showed a concurrency limit of 896, **and 15,000 requests in the node.** It answered 3,300 a second, and let in up to 9,000.

## Four causes

| Cause | Change |
|---|---|
| **Every request that it let in was exempt as light.** The light classes are judged by the last 20 ms. After a pause that interval holds few requests, so all classes passed, and the burst that followed had no bound but the node's 7,680 places. | A token bucket bounds the exemptions. An answer earns three quarters of one, and about 160 ms of answers can be saved. So a node that is over its limit always drains. |
| **A gap between answers passed for spare room.** Any 25 ms with fewer than eight answers raised the limit and forgot the slow intervals. The limit was seen to rise from 896 to 7,168 while requests took seconds. | After a slow interval, the next lasts until it has eight answers, or for twice the latest delay, up to 0.5 s. |
| **Trials succeeded by chance,** since such a node's answers vary by more than the 30% that a trial must gain. The limit reached 3,584 at a mean delay of 450 ms. | A mean delay of over 300 ms, or 500 for payments, ends all widening at once. |
| **Requests expired unread.** A lane reads only so much in a round, and its connections left it only if it read them fast, or refused one as busy. In one run a node served nothing for 7 s, and 145,000 outcomes were unknown. That it was a lane is inferred: the gateway's threads were idle. | A round of over 20 ms sends the lane's connections to the gateway's threads. |

## The runs

These are unknown outcomes of about 420,000 writes, on a machine with a load of 85 to 155 from other work. That load often starved the other two nodes as well, so the runs show only a direction.

| The node runs for | Before | With the second and fourth changes | And the token bucket | And the bound on trials |
|---|---|---|---|---|
| 45% of the time | 20,030 | 28,976, 49,123 | 3,979 | |
| 67% of the time | 7,139, 28, 10,539, 31,978 | | 22,268, 794 | 850, 2,201 |

Two later pairs, with all the changes and the node running for 67% of the time, had 23 and 180 unknown outcomes, against 29,966 and 43,764.
**Fewer writes were served too.** In the last 10 s of the last four pairs, the runs served 18,100, 21,700, 16,500 and 15,500 a second, against 25,700, 20,700, 21,800 and 12,100 before. The machine's load may explain that, and it was not settled.

**The aim of 0.01% is still missed on such a node.** It follows for 20,000 writes a second that other leaders let in, and those leaders do not wait for it. Once that takes all of its time, even the 448 requests of its least limit are late,
until its peers find it limping and take its leaderships. A limit that falls further while most answers are timeouts was not built, since a few groups without a majority look the same.

`flood-writes` ran once before and once after, on the same crowded machine. It served 97, 76 and 104% of its capacity before, and 82, 85 and 97% after, with 342 and 378 unknown outcomes. In the first flood after the change 0.9% of the quiet writes were missed, which was not traced.

**On idle machines the flood was worse afterwards.** These are single runs without link-time optimisation, on two different machines. The second build also has changes to the store's flushes.

| `flood-writes` | Capacity, a second | Served at 2, 5 and 10 times that, % | Median wait, ms | Unknown outcomes | Quiet writes missed |
|---|---|---|---|---|---|
| 99744f9a | 33,400 | 96, 82, 94 | 105, 103, 112 | 98 | None |
| 554da47a | 39,400 | 82, 84, 64 | 97, 101, 110 | 1,349 | 13, in the second after the floods |

In the second run the apply pool stalled on the store from the second flood on. So the write buffer probably filled, because its flusher gets a sixth as much of the node's one core as a lane does. That was not confirmed, and admission was not ruled out as a cause.

## Room for the usual load

In the wave on full groups, the disk's slow spells took the limit to 448, and quiet writes were refused at a delay of 40 ms until a trial had widened it. Their rate had not changed.
So the gateway now remembers the quiet rate that it last served promptly. While the present rate is within 15% of that, quiet requests may fill the node to 100 ms of it. A mean delay of over 150 ms ends that.
In the tests' model, a step from 3 to 60 ms at 9,000 requests a second cost 0.47% of the next five seconds' requests, and now costs none. The price is that a load which creeps just past capacity waits 100 ms, and not 11.

## A wrong guess

That entry 340's trials were the cause. They added to it, but the limit hardly mattered while the exemption went round it. The old rule's other nodes refused more, which probably spared the starved ones some of their work as followers.
