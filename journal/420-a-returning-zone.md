# 420. Keeping the metadata group working while a zone returns

**Status:** chosen. It has run with 999 control planes in virtual time, and with 120 real nodes on one machine. **It has not run on a thousand real nodes.**

## The problem

Among 1,000 nodes, a returning zone swamped the metadata group for minutes ([bug 882](bugs/882-a-zone-of-a-thousand-returns-slowly.md)). No profile had been taken.

[A patch](investigations/thousand-nodes-timed-threads.patch) to the control plane's harness at 99744f9a gives each node a mailbox, and has an event take a multiple of the CPU time that it really took.
It differs from [the earlier one](153-searches-by-lot.md) in copying one more habit of the real thread: **before a tick it read its whole mailbox, and sent nothing meanwhile.** It has no sockets and no replicas.
A third of the nodes are killed, and start again 5 s later. Each figure is from one run on a crowded machine, so times are rough.

With an eighth of a core each, 999 nodes collapsed and stayed so. After 12 s no node had been let in, the members had 34,000 events waiting, and they sent no heartbeat for seconds on end. It is a metastable failure:

1. Reports, joins and first contacts, each first contact with a whole incarnation table, put the members behind.
2. Their heartbeats wait in the same queue, and then behind the whole of it. So they lose each other, and the group has no leader.
3. Each unanswered report goes to all five members, and four of them pass it on. Nobody backs off.
4. After 3 s without a leader every node is out of touch with the cluster clock, and asks all five twice a second. That is new in version 0.4, and was 45% of a member's events.

## The counts

These have half a core each, and the zone starts within a second. Events and bytes are those of that second and the next. Each cell is before, and after.

| Nodes | 249 | 498 | 999 |
|---|---|---|---|
| Events that the leader handled | 4,713; 3,148 | 9,029; 4,395 | 8,432, with 15,720 waiting; 5,586 |
| Messages that the median node sent | 751; 727 | 1,248; 894 | 1,941; 564 |
| kB that the median node stored | 158; 44 | 655; 93 | 2,294; 101 |
| Versions of the map, each one entry | 11; 9 | 11; 8 | 2; 7 |
| Seconds from the last start until all were let in | Under 1; under 1 | Under 1; under 1 | 4; under 1 |
| A member's events in a second, while the group has no majority | 1,300; not run | 2,300; not run | 4,100; 400 to 1,100 |

So joins were already batched, and repeated requests already merged. Edits, plans and bytes of map were never the trouble. What grew with the square of the cluster was the spreading of incarnations:
for each returning node, every node stored its whole table and sent a round of heartbeats.

The tests in `control/tests/cluster/zones.rs` keep exact counts for 300 nodes, whose zone starts within 100 ms.

| | Before | After | Which change does it |
|---|---|---|---|
| Messages to the leader | 3,908 | 1,396 | Fewer reports, and fewer heartbeats |
| Heartbeats of the mean node | 493 | 214 | Gathering incarnations |
| Bytes that the busiest node stores | 233,008 | 49,198 | Pages |
| Versions of the map, and plans | 2, 10 | 2, 8 | Gathering joins |
| Messages to a member in a second, without a majority | 1,203 | 524 | Backoff, and delayed questions for the clock |
| Members that take 1 ms for a message | Lose each other | Do not, and let the zone in within 3.3 s | The backlog |
| A node dies during a return of 5 s, with syncs of 60 ms | Not fenced by its end | Fenced | Rounds that wait neither for stores nor for joins |

The last column goes by what each change touches. They were not run one at a time.

## The changes

Every pause is proportional to the number of nodes beyond 64, so a cluster of 60 has none (`control/pacing.rs`).

| Change | Among 1,000 nodes |
|---|---|
| Messages from other nodes than neighbours wait in a bounded backlog, with a queue for each kind. All else goes first. | 2,048 messages or 16 MiB |
| A node that gets no verdict for a second pauses, with exponential backoff and jitter. | From 0.5 s up to 7.5 s, on average |
| A question for the cluster clock is delayed at random. | By up to 15 s |
| A report of a return goes only to the leader, unless the other members hold an earlier one. Such reports, and repeated joins, are spaced. | 470 ms |
| Heartbeats that tell of incarnations are spaced. | 19 ms |
| The incarnation table is stored in pages of 64 nodes. | Under 1 kB for a write, not 8 |
| A round with a join puts off the next. | 240 ms, not 100 |
| A round answers the requests whose senders' incarnations are stored. It used to wait until no incarnation at all was being stored. | |
| A fence goes into the same edit as other nodes' joins. It used to wait for a round without any. | |
| Reports are weighed once for each round, and not for each join. | |

| 999 nodes with an eighth of a core each, started over 3 s | Still shut out 12 s after the last start | Longest queue ahead of a heartbeat, at a member |
|---|---|---|
| As it was | 333 | 34,604 |
| One backlog in order of arrival, with the backoff, and no spacing of reports or joins | 140 | Under 100 |
| **As chosen** | None | Under 100 |

In the second row the leader read mostly repeated reports, and the joins waited among them. The figures for 999 nodes without a majority, above and below, are from that build.

## Real nodes

120 nodes with 3,600 empty groups shared 8 cores of a machine that was busy with other work. There was no load. Times are until `cluster wait` returned, for runs that took turns.
In the second trial one zone was killed, and 10 s later another. The first started again at once, and the second 13 s later.

| | Before | After |
|---|---|---|
| The cluster forms, s | 7.3, 4.4, 6.1, 6.1, 6.9, 10.7 | 7.2, 10.9, **23.5,** 6.6, 6.5, 9.2 |
| One zone returns, s | 17.7, 9.0, 9.7 | 9.8, 9.3, 10.9 |
| Both zones are back, s | **Not within 90,** 12.2, 15.2 | 17.2, 16.8, 18.1 |

The run that did not end looked like the bug: the members' links timed out, and the metadata group could not serve. But the machine was also at its busiest then, so these runs show little more than that the change works.
Where the old build did recover from two losses, it was 2 to 6 s sooner. In the slow forming, all nodes had their replicas within 3 s, and the rest of the wait was not traced.

## The costs

- After a long outage of the metadata group, nodes come back over the length of their pauses. Among 999, nine in ten were let in within 8 s and the last after 12, where it had taken 2 s.
- While many nodes of a large cluster start, a write may wait for one pause between heartbeats in each direction.
- A node of a large cluster whose neighbours have no clock waits longer for it.

## Wrong guesses

- That weighing all reports for each join was costly. That guess has now been wrong three times. The leader spent 78 µs on a join, and weighed the reports four times in the test.
- That [the earlier backlog](investigations/thousand-nodes.md) had lost because the idea was wrong. It had no backoff, let in whatever a neighbour passed on, and had one queue.

## What is left

A node's first message to a member still carries a whole table, and so does the answer. That is 11 MB each way for a member among 1,000 nodes.
Each neighbour of a missing node still reports once a second, which is 666 messages a second for a lost zone. The cost of a thousand connections to a member was not measured.
