# A write takes four hops, and not three

**Status:** three hops were built (c5e77a1), did not clearly win, and were removed (a7c635f).

On one machine they saved 0.3 ms of the calm's median, and nothing at p99. On five crowded machines they lowered the worst p99 in four pairs of five, but never to 10 ms, and every run
there was disturbed. They cost 5 to 17% more CPU, and a second protocol in every client.

## The problem

A write goes from the client to the leader, to a follower, back to the leader, and back to the client. On separate machines that [did not hold 10 ms](investigations/results-on-many-machines.md).
But an entry is committed as soon as a majority has synced it in its own term, whoever knows that. So followers could tell the client. In the limit, that had saved 0.3 to 1.1 ms of the median.

## What was built

It took about 400 lines, behind `--three-hops` on the node and on the benchmark.

- The client names itself on its streams and in each write, and connects to the group's followers too.
- As the leader proposes, it runs the write without storing it, and sends that tentative result with the entry's position and the group's voters. It does so only if the
  group is quiet, every earlier entry has been applied, all that the write reads is in memory, and consensus is not joint.
- Each replica tells the client when it has synced the entry. The client completes once it has the result and any two voters. Any two, because the leader's disk is the busy one in a storm.
- A read waits for any entry whose result has been foretold.
- The ordinary reply always follows, so whatever is lost or left out takes four hops.

## The numbers

Both arms ran the same binary, which was that change on c40fc44, without link-time optimisation. No answer was wrong in any run.

**One machine.** These are three alternating pairs of `storm --short --scale 1` on 26 cores of a Xeon, with other work on the other six. The limit's p99 was 2.8 to 3.1 ms.
About nine quiet writes in ten completed in three hops. Latencies are the stressed node's, in ms ([every run](data/three-hops.csv)).

| | Four hops | Three hops |
|---|---|---|
| Calm, median | 3.3, 3.3, 3.3 | 3.0, 3.1, 3.0 |
| Calm, p99 | 5.4, 5.5, 6.0 | 5.2, 5.7, 6.0 |
| Hot, p99 | 7.0, 8.3, 7.9 | 7.2, 9.6, 6.7 |
| Wave, p99 | 12.0, 11.4, 10.6 | 11.5, 12.2, 13.6 |
| Cleanup, p99 | 9.1, 10.0, 8.7 | 9.3, 11.8, 9.3 |
| The nodes' CPU for a calm write, in µs | 316, 316, 313 | 338, 347, 330 |
| Thousands of packets a second in the calm | 107, 105, 106 | 114, 113, 118 |

Packets hardly rose, since each client here already talks to every node, and notices ride with replies.

**Five machines.** These are five alternating pairs on three sets of 8-core virtual machines. All ten runs were [disturbed](checks/disturbed-runs.md): the hosts stole up to 31% of the stressed machine's
time or its client's, and the limit's p99 was 11 to 52 ms. Each cell is four hops, and then three ([every run](data/three-hops-five-machines.csv)).

| Pair | Calm, median | Worst window's p99 | Hot writes a second, in thousands | CPU for a calm write, in µs | Quiet writes missed |
|---|---|---|---|---|---|
| 1 | 7.0, 4.8 | 51.7, 32.5 | 34, 24 | 279, 313 | 0, 224 |
| 2 | 8.1, 5.4 | 18.9, 15.4 | 29, 11 | 272, 317 | 0, 0 |
| 3 | 12.8, 10.9 | 35.3, 29.2 | 11, 12 | 274, 318 | 0, 0 |
| 4 | 5.2, 5.4 | 13.7, 13.1 | 37, 31 | 280, 305 | 0, 64 |
| 5 | 4.4, 4.9 | 13.4, 14.3 | 42, 36 | 276, 305 | 0, 0 |

Three hops gained about 2 ms of the median where the nodes' hosts were crowded, and nothing in the two steadiest pairs. The governor also let less hot work through in four pairs, which flatters their p99.
Here each client serves one leader, so the followers' notices are packets of their own, and the stressed machine sent 14 to 55% more in the calm. In pair 4 one client had a p99 of 950 ms during cleanup.
Neither that nor the missed writes were explained.

## The choice

Four hops stay. On one machine the tail comes from waits for disks and cores, and a write with three hops still meets most of those. The measurement that could change this is one on undisturbed machines with a slow network between the nodes, and it was not made.

The experiment was never run under faults. A version to rely on would also need:

- **A proof.** A leader counts an acknowledgement only from a boot that it admits, and forgets it when a disk goes back in time. A client knows of neither. The recovery model, the simulator and `quillmark chaos` would all have to count majorities as a client does.
- **Promises thought through again.** A write could be acknowledged on the word of a replica that is being removed, and before its leader knows of it. Backups and removals rest on what the leader knows.
- **Listeners that are authenticated.** Any client could name another's, and take its results.
- **A version for the log's format,** since entries now name their client, and room for notices within a batch's limit.
- **Connections.** Each client needs one to every follower of its groups. Plain gRPC clients and `Execute` gain nothing.
- **One run of each write on the leader.** The experiment runs it twice, which is part of its cost.
