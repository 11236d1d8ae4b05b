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

## Options that lost

| Option | Why |
|---|---|
| Fixed shards, by a hash of the group | A request would cross threads twice. In the prototype that cost 149 µs against 85 in the calm. |
| Announcing a sync on whichever lane wrote the job | Two lanes could then announce one group's jobs out of order, and an answer to a later message could overtake the news of an earlier sync. So a job pins its group to one lane until it has been announced. |
| One queue of durable jobs, for any lane to drain | It keeps the order too, but is a serial stage through which every write passes three times. |
| A buffer of log records for each lane | A group may run on another worker as soon as its batch ends, so the buffer would have to be handed over for each batch anyway. Records are still encoded under the log's lock, once a batch. |
| Reserved workers for what a lane has no room for | A lane that is not open is as idle, and has the same priority. |
