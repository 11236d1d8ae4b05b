# A benchmark on real postings

**Status:** in use.

**Problem.** The storm's groups were nearly empty, each had one account, and its keys counted upwards. So every balance was
cached, and the store's cost did not show. The run also ended in `FAILED` when every promise held, its probe of the machine sent
50 datagrams a second, and its generator was up to 1 ms late at p99.

**What the new workload showed.** The storm still passed, barely, at 9.98 ms. On full groups the store ran out of memory while it was
being filled, and with twice the memory it filled an 80 GB disk. With 2 GiB a node, 1% to 99% of the quiet load was served, and the five hot groups got at most 2,100 writes a second together.
On 16 cores the storm's wave gave 40 ms. These were single runs at 3e2428c: see the data for [the storm](data/first-store-on-real-postings.csv) and for [full groups](data/first-store-on-full-groups.csv).

**Choices.** These were weighed, not measured.

- *16 accounts in an empty group.* With 200 in each of 400,000 groups, the generator would hold 80 million names.
- *A uniform load over the groups of `storm-full`.* With the storm's skew, the busiest of only 4,000 would get 420 writes a second,
  which a node treats as hot. Within a group the load stays uneven.
- *Groups that stay are judged alone too.* The wave takes two thirds of the stressed node's groups away, and their good latency
  elsewhere could hide a bad one there.
- *Filling goes round the groups,* an account at a time. Filling one group after another would sort the store's files by group, as age never does.
- *Space and catching up are measured from outside,* by the node's files and by comparing applied positions. The node's own word
  is among the things under test.
- *A slow machine excuses only a latency,* and only one that its own limit misses as well. A wrong answer always fails.

**The probe.** `quillmark limit` carries the full load over TCP, with one polling thread and three overlapping syncs in each node.
On a 32-core EPYC its p99 was 2.75 ms, where a separately written program with the same packets and syncs gave 2.77.

**The generator.** A sender used to sleep on one thread and hand each request to another, which owned the sockets. Now one thread
waits on a `timerfd` and its sockets together, and wakes at most every 100 µs. That wait counts as latency.

**A wrong guess.** That, with a high priority, was expected to make it punctual. Its lag was still 0.82 ms at p99 in the storm, on 2.4 cores.
A thread that wakes still waits for a core. These are short runs at the full quiet rate on a badly crowded machine
(`quillmark bench calm --groups 20000 --scale 1 --duration 4s`), so they only rank the options:

| The quiet senders' scheduling | Lag at p99, in ms |
|---|---|
| Niceness -15 | 1.5, 3.7, 21 |
| That, with time slices of 100 µs | 1.2, 87 |
| Real-time (`SCHED_RR`). Chosen, with short slices alone for a user who may not have it. | 0.19, 0.18 |

**Another.** The first run that filled the disk ended with no report at all. A run now reports the windows up to the point where it broke down.
