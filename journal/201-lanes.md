# Lanes that open under load

**Status:** in use. It replaces [the second poller](89-second-poller.md).

## The problem

A node had two pollers under any load: one for the groups that it led, and one for those that it followed. In the calm that cost twice the rounds and packets that were needed:
one poller took 194 µs a write against 259, in the same run. At the peak two were too few, and the surplus went through the shared queue to other workers, at 55 µs a write.
More cores did not help, and each round looked at its sockets three times.

## The design

A *lane* is a worker that reads its own sockets, runs the quiet groups that they had mail for, and writes once a round. This is the thread-per-core design of Seastar and Redpanda.
Ours differs in that no group belongs to a lane for good, and that only as many lanes are open as the load needs.

- **A group goes to the lane that sends it mail,** if it is idle. It stays while it has a timer, so its entries in flight keep their order on one link.
- **Each lane has its own link to each peer,** which the peer's lane of the same number reads. That lane follows the group, so its answer returns on the same connection.
- **Lanes open when packets wait too long for rounds to end,** which is judged every 40 ms, and close one by one after the load has fallen. Client connections are dealt out anew at each change.
- **One log serves all lanes.** Its threads hand each durable job back to its group's lane, and do nothing else.
- **A round looks at its sockets once.** The loop is a task, and no longer the runtime's main future, so it can go behind the other tasks without a system call.

## What it gave

These are single runs of release builds on a quiet 32-core machine, where the limit's p99 was 2.7 ms. They had the first rule for opening lanes, and the old beat, which are both described below.

| Calm | µs a write | p50, ms | p99, ms | Cores of five nodes' pollers | Of their logs |
|---|---|---|---|---|---|
| Two pollers, with flat mailboxes | 243 | 2.72 | 3.62 | 6.2 | 1.66 |
| **One lane** | **171** | 2.78 | 4.22 | 4.35 | 1.1 |
| At least two lanes | 264 | 2.56 | 3.58 | 7.4 | 1.15 |
| Lanes that opened when 60% busy | 297 | 2.62 | 3.65 | 8.2 | 1.25 |

| Peak, with 202,000 writes a second offered | Served | µs a write | Cores of pollers | Of other workers | Of the gateway |
|---|---|---|---|---|---|
| Two pollers, with flat mailboxes | 134,000 | 150 | 5.1 | 5.8 | 3.4 |
| Four lanes | 133,000 | 153 | 10.6 | 0.45 | 3.6 |

**Lanes by themselves gained nothing at the peak.** The work moved from the other workers to the lanes, and cost the same 80 µs there. A fifth of the machine was idle and the disk was 88% busy, so the cores may not have been the limit.
The storm's calm, hot and wave windows had a p99 of 4.3, 6.1 and 6.0 ms, against 4.4, 5.4 and 6.0. Its cleanup missed in both, at 11 ms.

## Wrong guesses

- **That a lane which is half busy needs help.** Most of a calm round's cost is fixed, so a lane goes round more often when it has less to do. Each was about 75% busy however many were open, and each opened the next.
  A lone lane was 87% busy, and still served within 4.2 ms. So the rule now looks at how long a packet waits for a round to end, which does fall when a lane opens.
- **That twice the time spent writing is a long enough beat.** The lanes hardly rested. The beat is now 1.6 times the whole round, up to 450 µs.
  That and the thresholds for the wait come from a model in which a round costs 100 µs, and the calm's turns take 40% of a core. **They have not been timed on a quiet machine.**
  On a host that withheld 16 to 30% of the CPU, the calm still opened a second lane.
- **That a round of over 1.5 ms can count as one of 1.5.** That was meant to discount stalls, but a lane whose rounds all took 4 ms then looked half idle, and no other opened.

## Links, and the gateway

Links are still read by Tokio's tasks. What those cost was mostly the runtime's three looks at its sockets in each round, of which one is left. A reader of our own would have had to repeat TLS, timeouts and the sharing of connections.

Requests are still decoded in the gateway, since the leader's queue and transactions read a decoded request. A request's bytes and an entry's now take one allocation where they took two, and frames and batches of up to 16 requests take none.
Sampling the allocator of whole nodes, on an overloaded machine, found 42 allocations a write. About six were in the gateway and the links, and nearly all of the rest in the core, whose pools ran dry there.

## Options that lost

| Option | Why |
|---|---|
| Fixed shards, by a hash of the group | A request would cross threads twice. In the prototype that cost 149 µs against 85 in the calm. |
| Announcing a sync on whichever lane wrote the job | Two lanes could then announce one group's jobs out of order, and an answer to a later message could overtake the news of an earlier sync. So a job pins its group to one lane until it has been announced. |
| One queue of durable jobs, for any lane to drain | It keeps the order too, but is a serial stage through which every write passes three times. |
| A buffer of log records for each lane | A group may run on another worker as soon as its batch ends, so the buffer would have to be handed over for each batch anyway. Records are still encoded under the log's lock, once a batch. |
| Reserved workers for what a lane has no room for | A lane that is not open is as idle, and has the same priority. |
