# The client: one task for a lane, one sweep for every timer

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
