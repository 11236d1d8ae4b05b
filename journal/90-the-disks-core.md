# The disk's core

**Status:** in use.

## The problem

A storm with TLS had a p99 of 12.2 ms over all nodes, and 7.0 on the stressed one. One without TLS had 9.7 and 5.9.
[A trace](89-tracing.patch) showed spells of up to 200 ms in which one node's writes took 10 to 25 ms, in any window, with or without TLS.
That node's poller had rounds of 5 to 9 ms and stayed on one core. It was charged 85% of the time, and waited for the rest.

## The cause

This virtual machine's disk has one queue, and core 31 takes all its interrupts. Five logs make up to 14,000 syncs a second. The kernel charges interrupts to whatever they interrupt,
so that core passes for idle, and threads that wake are put on it. A poller there runs at a fraction of its speed and falls behind. It then never sleeps, and so is never placed again.

In the run that recorded the core, all five of the worst spells of a single node were on core 31. Runs on cores 0 to 15 never had such spells.
They had others, in which a poller that never slept shared its core with two threads for 100 ms, and got a third of it.

## The choice

- **Prompt threads keep off a core that has had most of the disks' interrupts,** if they may use eight cores or more. That is read once, from `/proc/softirqs`. A disk with a queue for each core has no such core.
  The generator's quiet senders and the limit's client are prompt threads too.
- **A poller leaves its core after a round of over 2 ms,** and sleeps for a moment so that it is put on an idle one. In overload it does so ever more seldom.

These are single runs on a quiet 32-core EPYC. Where a row has two cells, they took turns every 130 ms. Figures are all nodes' quiet p99 in ms, each from about a second of writes.

| | Staying | Leaving after 1 ms |
|---|---|---|
| The disk's core allowed, hot | 8.4, 9.2, 6.8 | 6.6, 6.4, 6.4 |
| The same, wave | 9.1, 14.3, 10.3 | 8.3, 9.5, 6.8 |
| The disk's core avoided, with TLS, hot; wave | 7.2; 8.2 | 6.9; 9.4 |
| 16 cores and one poller, hot; wave; cleanup | 12.1; 9.9; 8.1 | 8.9; 8.9; 7.8 |

So leaving helps where a core is shared, and may cost a little where none is. After 2 ms the last two rows were 6.8; 9.3 and 7.3; 10.4; 9.2. The two limits cannot be told apart, and the longer moves less often.

With that core avoided, a storm with TLS had 4.9, 6.8, 8.7 and 7.3 ms over all nodes, where the one before had 9.7, 11.9, 10.9 and 9.7. Both mixed several settings.
Its worst second was 10.5 ms, against 20.7. None of three runs had a spell of the old kind.

## Wrong guesses

- That it was TLS. That only leaves the poller less to spare.
- That two pollers shared a physical core, or that the host took the time. It withheld about a second in each run.
- That the poller's time slice of 100 µs caused a flood of timer interrupts beside a bulk thread. A small program ran as fast with any slice.
