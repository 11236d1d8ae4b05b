# 153. Searching for the metadata group's leader by lot

**Status:** chosen. It has run only in virtual time.

## The problem

[A returning zone of 333 nodes](investigations/thousand-nodes.md) stalled the metadata group's members for 9 to 30 s. The coordinator's harness had shown nothing, since its events take no time.

[A patch](investigations/thousand-nodes-queues.patch) gives each coordinator a queue, and has an event take twice the CPU time that it really took. It has no sockets, replicas or bound on the mailbox.
Of 999 nodes, 333 are killed, and start again within a second, 5 s later. Each row is one run on a crowded machine.

| Option | The leader's longest queue | Until every fence was lifted and the queue empty |
|---|---|---|
| As it was | 61,090 events | Not within 13 s, in which no fence was lifted |
| **Searches by lot** | 12,049 | Under 3 s |
| That, and a judgement of absences stands for 33 ms | 11,470 | Under 3 s |
| The same, when the leader's own zone returns | 8,918 | Under 3 s |

As it was, the leader read 20 to 28 MB of notes a second, and the busiest other member 8 to 27. The load is caused by the delay, and so outlasts the return.

## The choice

Searches by lot, alone. Letting a judgement stand saved about 70 ms of CPU, and was left out for the second time.

A breadth-first search would find a way sooner, but every waiting node would begin one too. A walk without the roll would be cheap, and needs a new note. Neither was tried.

## Wrong guesses

- That a smaller staging would do. With 300 nodes and a sixth of a core each, the queue reached 213 events.
- That judging each request to join was the cause. The leader fell behind before it had answered the question that comes before a join.

## What is left

Every node stores its whole roll once for each boot that it learns of, which is 333 writes and 2.6 MB. Each node's first note to a member also has a whole roll. Those make the first seconds.
