# The client: one task for a lane, one sweep for every timer

**Status:** in use. The client has since learnt to follow [windows](12-credits.md), and to [wait longer on a slow link](bugs/185-slow-link.md).

**The problem.** A load generator must send 300,000 requests/s from one process and add next to
nothing to a 10 ms budget. A client must also notice a paused or cut-off leader well before its
peers do at 500 ms, since the successor only campaigns for a group when a request reaches it.

**The choice.** A lane is one task that owns its open calls, so there is no lock, task or timer for
a request. One sweep every 25 ms finds deadlines, forgotten requests and silent nodes; it stops when
nothing is open. A batch is whatever is queued when the connection can take more.

Silence is ten sweeps with requests waiting and no reply. Three responses were considered, of which
only the last was built:

| Response to silence | Why not |
|---|---|
| Close the stream and reconnect | A write that always takes over 250 ms would never be answered |
| Probe first, and move requests only if the probe fails | A node cut off from its peers, or with a stalled disk, answers probes |
| Move the requests, keep the stream, probe to regain trust | Chosen. A false alarm costs one duplicate, which its id makes harmless |

A call counts the copies that were sent and not definitely refused. While that count is above zero,
a write's refusal becomes `OUTCOME_UNKNOWN`, in the one function that every refusal passes through.

**Numbers.** `cargo bench -p quillmark-client`: postings, open loop, from the intended send, to a
scripted node on loopback. One 3 s run each on a shared 32-core machine; p50 / p99 in ms.

| Requests/s | glibc, 1 connection | glibc, 2 | jemalloc, 1 | jemalloc, 2 |
|---|---|---|---|---|
| 10,000 | 0.23 / 0.39 | 0.21 / 0.39 | 0.20 / 0.33 | 0.24 / 1.97 |
| 100,000 | 0.23 / 0.44 | 0.23 / 0.44 | 0.20 / 0.35 | 0.20 / 0.36 |
| 300,000 | 15 / 122 | 5.4 / 69 | 0.26 / 0.65 | 0.21 / 0.45 |
| 500,000 | a third refused | 43% refused | 0.63 / 13.6 | 0.25 / 0.51 |

**A wrong guess.** The first limit looked like the single task, but a second lane barely helped, and
changing the allocator alone removed it. A request is allocated on one thread and freed on others.
The scripted node shares the process, so part of the gain is its own. Above about 100,000
requests/s, an application should use jemalloc or its like, as the `quillmark` binary does.

**Failover, against real nodes.** Five nodes, 60 groups, 2,000 writes/s open loop, node 1 hit half a
second in; four runs each, on a machine busy with other work. None of the 96,000 writes failed.

| Fault | The slowest write of each run, ms |
|---|---|
| SIGTERM | 7, 36, 56, 121 |
| kill -9 | 50, 59, 127, 138 |
| SIGSTOP | 441, 449, 459, 664 |
| Cut off from its peers, but not from the client | 421, 422, 503, 505 |

At first some runs of the last row never recovered. The client was not at fault: it had taken its
map from the node about to be cut off, and that map named the test's proxies, so the cut hit the
client too. Tests that route by the map now leave client ports unproxied. The episode shows a real
limit, though: the client only ever talks to leaders, so a group is unavailable to it while its
leader is reachable by the other nodes and not by the client. That became [bug 88](bugs/88-leader-out-of-reach.md), and is fixed.
