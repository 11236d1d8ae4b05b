# Flat mailboxes, and a timing wheel

**Status:** in use. **Its gain was not timed by itself.**

## The problem

The scheduler took 30 µs of a calm write's 285, and 32 of 175 at the peak, for seven turns. A turn found its group through a table of counted references, and took about ten locks:
one for each message, three for the state, and one for a tree of timers that all workers shared. It also allocated a buffer for its mail, and freed it.

## The design

| Before | Now |
|---|---|
| A counted reference for each group, in two tables | A slot that never moves, in chunks of 512. Queues and timers hold its number. One word of a hash table finds it. |
| A sender touched the mailbox wherever it lay in its allocation | The mailbox and the group's lane are the slot's first line of the cache. |
| The mailbox was locked for each message | A turn takes all of the mail at once, and puts back what it leaves unread. |
| The state was locked three times | Once, for the prefetching and the turn. |
| Asking whether an applier is idle took its mailbox's lock | It reads a flag. |
| A buffer was allocated for each turn | Buffers come from a magazine allocator, so they also return from a thread that reads to one that sends. |
| A timer was put into a shared tree, and taken out again | A hierarchical timing wheel with lazy cancellation. A batch adds its checks under one lock, and a cancellation touches only the mailbox. |
| Times were `Instant`s | One word of nanoseconds. |

## What it gave

On a quiet 32-core machine, a release build with this change and the core's first skipped concerns took 243 µs for a calm write, in one run. Version 0.3.1 took 290 to 320 there.
At the peak it took 150 µs against about 155, so **the estimate of 22 µs at the peak did not show.**
One pair of runs that differed only by this change, on a crowded machine, had 47.8 µs in the pollers and 32.9 in the other workers, against 51.5 and 34.0. That decides nothing.

## Considered, and left

- **One atomic word in place of the mailbox's lock.** An uncontended lock is two atomic operations, and a queue without a lock would need as many, besides unsafe code. The loom model would no longer cover it as it stands.
- **Messages inside the slot.** Room for two would add about 300 bytes to each of 240,000 slots, which are cold. A pooled buffer is mostly in the cache.
- **One slot for a replica and its applier.** They have different pools and different mail. A turn still looks in two tables.
- **A wheel for each lane.** An idle lane would need a timeout on every sleep. The one wheel is locked once a batch, and its thread wakes about fifteen times a second for timers of 200 ms.
- **Reading the clocks once a batch.** It would save about half a microsecond a write. But a lease must end after a request has arrived, so a turn's time must not be older than its mail.
