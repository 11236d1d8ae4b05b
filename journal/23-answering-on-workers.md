# Answering from memory, and mail that wakes nobody

**Status:** both kept (957f8c6, df2ebf8), but only reads are still answered on the worker. Entries are now [drafted in the pool, during their sync](47-drafts-and-receipts.md#where-a-draft-is-made).

## Answering on the worker

A committed entry went to the apply pool, in case it had to read the disk, though a posting almost never does. Now the worker first *prefetches*: it runs
the operations against the store's memory alone, and keeps what they read. If nothing was missing, it applies the entry there and then. Otherwise nothing
has changed, and the entry goes to the pool. So do scans, resent writes whose outcomes are in the store, entries over 2 KiB, and all that come while the
write buffer is nearly full.

| `calm`, one run each, the switches of dca0714 | In the pool | On the worker |
|---|---|---|
| Connections on gateway threads; crowded machine, data in memory | p50 2.30 ms, 351 µs a write | 2.24 ms, 293 µs |
| Connections on the poller; quiet machine, long beat | 4.99 ms, 258 µs | 5.31 and 5.06 ms, 258 and 245 µs |

So it wins with short rounds, where the pool is woken for one or two entries, and makes no difference with long ones.

Two ways that would run the operations only once were not built. Listing a request's keys beforehand fails because one read decides whether there is
another. Applying for real and undoing it on a miss would have to undo the index of outcomes, or rebuild it from the store.

A worker could still wait in one case. If an entry's earlier request turns out to be a repeat, a later one may read a key that its rehearsal did not.

## Mail that wakes nobody

No client waits for a follower to hear of its own sync, since the log's thread queues the acknowledgement, or of the commit. Both now wait in the mailbox
until other mail comes or a period ends, and are then run off the poller.

| Period | Other workers and their timer, share of a core | Their sleeps a second |
|---|---|---|
| 2 ms, and a worker woken for each 32 groups | 31% | 2,700 |
| **10 ms, and one for each 256** | 19% | 1,010 |

Such a group is put on a list for the end of the period, and has no timer of its own (3e135ea). With the longer period the two usually share one turn.

**A leader says how many acknowledgements it needs** (d71788f). Of the three that a write brings, only the second commits it. The first now waits in the mailbox for the second, or else for
the group's timer, and the third is read lazily. So a write needs four prompt turns over its replicas, where it needed up to six. The commit notice leaves up to 10 ms later, so a follower's
word of its own sync now waits up to 100 ms for that. Switched twice a second within runs, this took 10 to 20% off the other workers' time, which is about 2% of a node's. The tail did not move.
