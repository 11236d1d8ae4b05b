# A node that was away is sent what it missed

**Status:** in use. [At full size](#at-full-size) a returning node is sent 1.1 times what it missed, at a quiet p99 of 8.1 ms. That takes 66 s, for an aim of 60.

## The problem

A leader kept a laggard's entries in memory, 48 MiB a group and 384 MiB a node, and beyond that sent the whole group. A node that missed
1,000 MiB of 6,000 took 233 and 305 s to catch up. A merchant with 3 GiB stood still twice for 31 s in a rolling restart.

## The options

Only the last was built. The others were rejected by reasoning, and have no measurements.

| Option | Why not, or why |
|---|---|
| Hold back the log's cut, and read its suffix in order | It writes nothing twice, and survives a restart. But the log is in order of time, so each group gets one entry at a time, none is current until all are, and one that a client waits for cannot go first. The engine's index and the time to start both grow with what is held. |
| Send only the pieces of a copy that differ | It needs [a store that was not kept](08-second-store.md). Postings have random keys, so they touch every part of a sorted copy. |
| A second RocksDB, keyed by group and index | Dropping the oldest needs FIFO compaction, under which each read looks in every file. |
| **Files of our own, with a chain of records for each group** | Memory is a fixed 100 bytes or so for each group, and a buffer. Nothing is synced or recovered, and nothing is written while every member keeps up. |

## How it works

- **Every member spools,** since any may lead by the time the laggard returns. A replica hands over committed entries as they leave its memory, which is
  at once if a member is absent. It releases them when the leader says that all have them.
- **Entries travel on the snapshot streams, as ordinary appends.** So the receiver sets the pace however many leaders send, and stops while
  its appliers are behind. The leader's workers never touch them.
- **A probe goes first.** A restarted replica ignores appends until it has its floors, and a new leader does not know where it ends. Without
  the probe either would have everything sent twice.
- **Only entries that the leader had go out under its term.** An order may wait while a later leader's entries reach the same spool.
- **The last stretch comes from memory,** or a hot group's follower would stay one transfer behind for ever. If the gap does not shrink, the group is slowed.
- **The returning node says that it is settling** until 3 s after the last such entry, and so is handed no leaderships.

A snapshot resumes because the sender keeps its frozen view for ten minutes, and the receiver notes its last key in the record that lists the
copy as garbage. That note is removed, durably, before any purge begins. What the group writes meanwhile goes to the spool.
A frozen view holds a copy of its group's unflushed writes, so those that wait share a thirty-second of the memory. One that does not fit is kept for only 15 s.

## Results

Each run had a virtual machine of 8 cores to itself, for the load and all three or four nodes, with the `quick` profile. Those machines differed in
speed by up to a factor of two. The figures are the worst of three runs, and [all are recorded](data/catch-up.csv).

| Scenario and `--scale` | Aim | Worst of three |
|---|---|---|
| `catch-up`, 0.2 | 1.5 times the bytes, 60 s | 1.09 times, 6.6 s |
| | p99 under 10 ms | 4.5 ms while away. **30 ms** while catching up, and 12 ms at best |
| `second-failure`, 0.6 | Writable in 30 s | 12.7 s |
| `merchant-restarts`, 0.2 | No wait over 1 s, 95% served | None, and 100% |
| | p99 under 10 ms | **13.6 ms**, and 9.1 at best. It was 11 to 39 ms in the windows in which a node returned |
| `merchant-move`, 0.2 | 100 MB/s, p99 under 10 ms | **58 MB/s and 14.7 ms.** The fastest machine gave 113 MB/s and 6.3 ms |
| `empty-disk`, 0.25 | 100 MB/s, p99 under 10 ms | 122 MB/s. **10.9 ms**, and 3.6 at best |

Entries then arrived at 53 MB/s, which left the 60 s mostly unused while p99 suffered, so the rate was lowered to 32 MB/s. The table was not run again.
The slow moves ran at about the governor's floor of 64 MB/s, on machines where p99 was near its limit.

Two larger runs on a shared 32-core machine, at load averages of 100 to 180, **missed badly**. That machine was already refusing quiet writes before
any fault, so they decide nothing. `catch-up` at its full rate on 2,000 groups took about 120 s to catch up. `merchant-move` at full size served almost
nothing, and was stopped after a minute of the move.

### Later runs

These are [single runs](data/full-groups.csv). At full size, on 32 cores, `empty-disk` gave 99 MB/s at a p99 of 12.3 ms, and `merchant-move` gave 57 and 47 MB/s at under 8 ms.
The first guess was that the sender's reading and sending took turns. Overlapping them gained nothing, and the rate was close to the governor's floor. So a large copy's bytes now count for two fifths of
a wave's. At a fifth of the size that gave 108 MB/s at 5.8 ms. It was later changed to a third, when the governor's floor was lowered.

### At full size

[The benchmark guide](investigations/results-on-one-machine.md#catching-up-and-backup) has the table. Each row below is one run of `catch-up`, and other changes lie between them.

| Pace of entries | Seconds | Quiet p99, ms |
|---|---|---|
| 32 MB/s, which the governor may cut to 13 (c40fc44) | 65 | 9.6 |
| 50 MB/s, which it may cut to 21 (1f620a4), on a noisy host | 33 | 16.6 |
| **A steady 24 MB/s** (49f2551) | 66 | 8.1 |

I had guessed that the governor would stay at its floor, and set the second pace by that. The time shows that it hardly cut at all, presumably because it took the harm for the host's own.
The third pace came from too low an estimate of the bytes. It is what limits the time now: 28 MB/s should give about 56 s. That is the pace since f9b69ab, and it has not been run.
From the second row on, the spool is also read without the kernel's read-ahead, for [the usual reason](43-disk-requests.md). That was not measured by itself.

**Clients waited for a returning node's campaigns.** In `merchant-restarts`, quiet p99 was 15 ms for about 7 s after each start, and only on that node's own groups. Clients went back to it as soon as it answered,
and it held each request while it campaigned to find out who led. Now the client remembers a stand-in, and a node that is settling sends the first request on to the next in line (702e4c4). With both, the worst window fell from 12.4 to 7.6 ms.

**Two misses are not explained for certain.** In the 2 s after a kill, other nodes' groups had a p99 of 9 to 13 ms. The killed process took up to 1.8 s to end, and the suspect is that
the deleted tables which it held are freed at once, on the disk that all nodes share here. `merchant-move` gave 104 and then 92 MB/s. Its pacer allows at least 140 in both builds, so the limit is elsewhere, and it was not profiled.

## What was wrong at first

- **Beginning a hot group's snapshot stalled its whole node for 400 ms.** It copied the group's part of the write buffer under a lock that the
  poller also takes. Five of six moves missed p99, four of them at 60 to 455 ms. The buffer is now frozen first, and copied outside the lock.
- **A large copy stopped arriving while each piece was written.** Pieces now overlap with the stream. The gain was not measured by itself.
- **A follower that was sent spooled entries released its own spool,** because those appends called everything settled. A third member might
  still need it. This was found by reading, and had no test until `a_follower_that_is_sent_spooled_entries_keeps_them_for_another_that_lags`. They now carry what the other laggards hold.

## What is left

- A node that restarts loses its spool. If it then leads before the laggard has caught up, those groups are sent whole.
- A copy starts again if its sender restarts or stops leading.
- Entries are sent even where the group is smaller than what was missed, as under heavy overwriting.
- At the bound the oldest entries go, whoever's they are, so one hot group can drive the quiet ones to snapshots.
- The simulator has the spool's protocol, with losses and bounds of 0 to 1 MiB, but a snapshot there is one packet, and never resumes.
