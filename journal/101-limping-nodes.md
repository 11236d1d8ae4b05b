# A node that stands out gives way

**Status:** in use. Such a node now [abdicates](301-abdication.md), and does not hand its groups over one by one.

## The problem

A node judged only its own disk, and its peers noticed only 500 ms of silence. One of five that lost 5% of its packets, was stopped half the time, or paused every 8 s went on leading, and the cluster's p99 was 50 to 400 ms.
Draining it left 48 ms on 100,000 groups, since each client asked it once for each group.

## What to measure

| Option | Verdict |
|---|---|
| The latency of a node's own requests | Not built. It follows load, and ends once the node leads nothing, so it cannot say when to return. |
| The kernel's counts of retransmissions, and of throttling | Not built. Each sees one cause, and the simulator sees neither. |
| The round trips that heartbeats already time for the clocks | Rejected by reasoning. Only the last heartbeat is answered, so one that waited 400 ms behind a stop is never timed. |
| The least and the greatest transit of all heartbeats, sent back | Chosen. It adds about ten bytes to a heartbeat, and no message. |

These were the slowest round trips of each second, in ms, on real nodes:

| Sound links | 5% loss | Stopped for 50 ms in 100 | 20 ms further away | All links, in `overload-5x` at a load average over 100 |
|---|---|---|---|---|
| 0 to 9 | 128 to 606, in about four seconds of five | 18 to 54 | 21 to 39 | 3 to 851, rising and falling together |

Heartbeats of exactly 100 ms could keep step with a throttle of that period, and never wait. So 15 come 93 ms apart, and then 15 come 109 ms apart. A steady 93 ms broke the bound on an idle node's wake-ups.

## The rule

A node names the one neighbour that is far later than all its others. A node limps if most of its neighbours name it, and none of them limps.
The hard part was trouble that befalls all at random. Each rule was given 1,000 modelled clusters of three to seven nodes, for two minutes. The trials share some of their noise, so they are not independent.

| Rule | Clusters that put a node out, under loss on all links | Under random stalls of all nodes |
|---|---|---|
| Late in 5 seconds of 8, and four times as late as any other by that measure | 428 | 630 |
| And twice what any other reaches in over one second in eight | 2 | 1 |
| Ten seconds, a node's own stalls, and in a cluster of three the other link's very worst second | 3 in the two together | |
| Four late seconds will do, if they are far apart | 10 | 7 |
| The very worst second counts in a cluster of four too (chosen) | 4 | 0 |

The fourth step costs a few mistakes, each of 20 s without leaderships. It brought the slowest of 180 detections of loss from 11.3 s to 9.2. Most take 4.5 to 6 s.

Peers remember absences, since a node that crashes cannot. The time out doubles only when a node is put out anew, so ten crashes in a row cost no more than two.

## Clients

| Option | Verdict |
|---|---|
| List unwilling nodes last in the map | Not built. The map's version would not change, so clients would have to fetch it again and again, and a node knows only of its neighbours. |
| Pass a node over for some seconds | Not built. Every expiry would send requests to it again. |
| Each redirect says whether its two nodes are unwilling | Chosen. It needs no polling: the first redirect to a node that has recovered brings it back. The first map names such nodes too. |

## Measured

Five nodes in network namespaces held 10,000 groups, at 2,000 writes a second. One was hurt for 30 s. These are single runs, at load averages of 22 to 41 on 32 cores, of the first and third rules above.

| Fault | p99 in ms of the last 15 s, as it was | Now | Just before the fault |
|---|---|---|---|
| 5% loss | 201, 213 | 3.5 | 2.7 |
| 20 ms further away | 70 | 3.8 | 3.1 |
| Stopped for 50 ms in 100 | 52, 51 | 2.7 | 4.6 |
| The same, and drained, with 100,000 groups | 48, 49 | 3.3 | 2.3 |
| Paused for 1.5 s in 8 | 97, 58 | 4.1 | 2.5 |
| Cut off for 1.5 s in 8 | 126 | 4.6 | 2.2 |
| Stopped for 400 ms in 450 | 397 | **18.7** | 6.3 |
| Crashing every 8 s | 11 | **17.7** | 6.2 |

The node led nothing in the last 15 s of all eight. In the two that missed, the median rose too, as the machine grew busier. That this is their cause is not shown.

With the rule as it now is for five nodes, and at a load average over 250, loss, the half stop and the pauses gave 8.3, 8.7 and 8.7 ms, against 8.7, 8.0 and 8.1 before the fault. With no fault, the node kept all its groups.
At a load average of 480, the long stops gave 27 ms against 43 before, and the crashes missed again, with **42** against 12.
No node limped then in `node-failures`, `zone-failures`, `storm` or `overload-5x`, at a fifth to a quarter of their size and load averages of 70 to 490.

With the first rule, no node was found late in `storm`, `overload-5x` or `node-failures`, at full size and a load average of about 100.

## Wrong guesses

- **That a ratio to the other links was enough.** Loss makes a second either fast or 200 ms, so five bad seconds against four looked like a factor of 100.
- **That overload could not look like flapping.** In that `overload-5x`, round trips passed 500 ms, and a node was put out for its silences. An absence now counts only while the other links are calm.
- **That a node's own stalls show on all its links.** Nodes that stall together seem prompt to each other, and put out the one that ran. A node now counts its own late timers as a link.
- **That other times for heartbeats would change no test.** [Four staged tests](checks/changed-tests.md#when-heartbeats-stopped-keeping-step) had rested on their random draws, and a seed found [a bug](bugs/278-survivor-is-contradicted.md).

## What is left

- Two sick neighbours, and a zone that flaps as a whole, need an operator. A second node must wait until the first has returned.
- Slowness that only ever befalls one node, and moves on with the load, puts one node out after another, though never two at once.
- A node that is alone in its zone cannot be told from a distant one. Client ports are not timed.
- A full node takes 10 s to hand over its idle groups, on top of the 5 s. That was not measured.
