# Overlapping syncs, and answering on any two

**Status:** in use. It saves about 0.7 ms at the median for about 4% more CPU. Its lanes have given way to [one ring of files](71-direct-log.md). In joint consensus a leader now syncs before it sends, as [the model](checks/recovery-model.md) showed that it must.

**Problem.** The stage histograms put three quarters of a calm write in the log: 2.5 ms at the median and 4.0 at p99, for a sync
that takes 1.4. With one sync at a time a write first waits out the one under way. And the leader answered only after its own
sync, though its disk is the one that the hot groups keep busy.

## Two changes

1. **Let up to three syncs overlap,** evenly staggered, and finish them in order.
2. **Let the leader apply and answer once both followers have synced** (b585af9). They are a majority. It may get 64 entries
   ahead of its own disk, and never for a change of membership.

Quiet p99 in ms on the stressed node, `storm --short`, one run each, back to back, with the switches of d530415.

| Syncs in flight | Waits for its own sync | Calm p50 in the node | Calm | Hot | Wave | Cleanup | CPU a write |
|---|---|---|---|---|---|---|---|
| 1 | yes | 3.6 | 6.3 | 8.5 | 7.6 | 7.7 | 228 µs |
| 3 | yes | 2.8 | 4.4 | 7.7 | 10.1 | 5.6 | 241 µs |
| 1 | no | 3.2 | 5.1 | 5.8 | 7.3 | 9.9 | 226 µs |
| **3** | **no** | 2.8 | 4.7 | 6.1 | 6.6 | 5.9 | 233 µs |
| 4, beside a build | no | 2.8 | 4.2 | 6.8 | 8.1 | 6.8 | 238 µs |

One stall of the disk moves a short window's p99 by milliseconds, so only the medians and the calm are firm. Overlap is worth about
0.7 ms at the median and costs about 4% more CPU. The second change does what it should in the histograms, where the log's p99 is
now often above the whole request's. But these five nodes share one disk, and it was not measured by itself on separate ones. It shows best in
`slow-disk`: while one node's syncs take 20 ms, the p99 of all quiet writes was 44 ms before (on another machine), and is 6 ms now.

A sync overlaps only one that is still under way 450 µs later, so a fast disk behaves as before. The gain was measured against an
injected delay. It should carry over to a disk that works on several writes at once, as network disks do, and not to one that
flushes one at a time. Neither was tried.

## One file, or one for each sync

**One file** (430a232) was the short way, and is wrong three times over. Two commits share a page, so on a real disk the second sync
would wait for the first. A power cut can tear a commit that a whole one follows, which the engine takes for damage: after a cut of
all nodes, two could set their data aside. And Linux reports a failed write once for each open file, so one thread can hear that all
is well because another has just heard that it is not.

**Lanes** (2ed5dee): three instances of the engine, dealt commits in turn. Each still has one commit in flight, so all that tells a
torn write from damage stands as it was. What is new is the gap. After a crash the stream ends at its first missing commit, and those
that overtook it are blanked, last first. Each commit says how far the log was synced when it began, which tells a gap from a loss.

Two traps, both found by reading. The engine caches the last block that a thread read, by file number and offset, which lanes have in
common. And a blank that was the only commit in a new file looked like a stale spare, whose removal would have brought the overtaker back.

## Then the log's threads became the limit

At 100,000 writes/s the log's p99 was 20 to 80 ms with syncs of 4. A trace showed its threads waiting for each other's turn to tell the
replicas, each of which took the ready queue's lock and might wake a worker. Mail now goes in *deliveries*, which visit the queue once
for 32 groups. All of these are `peak` for 8 or 10 s, one run each (5ea2161 has the switches, and fd4f0f4 removes them).

| | Missed | p99 | CPU a write |
|---|---|---|---|
| Before | 5,648 | 24.6 | 222 µs |
| Deliveries | 0 | 15.7 | 220 µs |
| **And another apply thread woken for each 8 groups, not 2** | 0 | 9.7 | 213 µs |
| And followers told of their syncs within 4 ms, not at once | 0 | 9.5 | 202 µs |

The last saves a turn, but `storm` was 0.5 to 1 ms worse with it in every window, and the storm is the main job. Link-time optimisation
saved another 5% of CPU.

**A wrong guess, again.** With the disk's stalls gone I retried thread priorities, switching every 2 s within one run. The median p99 was
5.7 ms with none, 5.7 with real-time log threads, 6.2 with idle-class compaction, and 13.8 with everything on the path real-time.
