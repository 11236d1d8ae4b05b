# The poller's round

**Status:** in use (947b07af). eef14d2c has the rounds that the syncs begin. The patches for [sharing the turns](65-sharing-turns.patch) and [splitting the round](65-splitting-rounds.patch) have the other designs, and name the commits that they fit.

## The problem

[The steady path](64-steady-path.md) halved the CPU of a write, and took the wave on 16 cores from 23 to 91 ms down to 10. But on 32 cores the calm's p99 rose from 4.2 and 5.4 ms to 6.5, and the wave's from 6.9 and 8.6 to 10.4.
The poller now did nearly everything, and was 77% busy.

A round reads everything, runs everything, and then writes. A write passes through four rounds, and waits half of one before each. So its latency is about six rounds and a sync.
A round has a fixed cost of about 140 µs, and the rest of the calm's work is half of a core.

## Options

All ran on a quiet 32-core EPYC, with thin link-time optimisation, and settings that took turns within a run. A cell is the stressed node's quiet p99 in windows of 2 or 3 s, in ms.
A flush or merge falls in some windows and not in others, so **differences under about 1 ms, or 50 µs, mean little.** A further run is left out: its host withheld 895 s of CPU, and every setting had 23 to 99 ms.

First, taking work off the poller. The syncs began the rounds, and hot groups, at up to 124,000 writes a second, had no links of their own.

| | Calm, 32 cores | Its CPU, µs | Hot, 16 cores | Wave, 16 cores |
|---|---|---|---|---|
| **All on the poller** | 5.4, 5.8 | 150, 201 | 8.3, 10.1 | 9.3 |
| Notices and last acknowledgements on other workers, every 10 ms | 6.0 | 234 | 9.2 | 23 |
| Drafts and stores in the apply pool | 8.6 | 252 | | |
| Both | 5.1 | 228 | 9.7 | 10.1 |
| A batch of 12, and workers that write their own output | 5.8 | 275 | 10.0 | |
| Clients on the gateway's threads | 7.0 | 280 | | |
| A pinned poller; one that also spins | 6.8; 7.3 | 227; 213 | 9.0 | |
| A longest beat of 380 µs, not 560; of 800 | 4.8; 6.1 | 176; 156 | 8.7 | |

Then the shape of the round. The first two rows, and the first figures of the third, are from before [hot links](82-hot-links.md). Hot groups had 105,000 writes a second.

| | Calm, 32 cores | Its CPU, µs | Hot, 16 cores |
|---|---|---|---|
| The syncs begin the rounds, about 630 µs apart | 5.4 | 150 | 7.2 |
| The same, and a sync that ends during a round is acknowledged in it | 5.3 | 157 | 7.5 |
| That, with a plain beat of 450 µs | 4.7, 4.6, 4.6 | 153, 152, 158 | 7.3, 7.2, 8.1 |
| **Of 250 µs** | 4.4, 4.2 | 176, 178 | 6.7, 6.9 |
| Two passes of reading and running in a round of 450 µs | 5.3, 4.6 | 159, 163 | 6.7, 7.8 |
| The same, with a beat of 100 µs | 4.1, 4.3 | 213, 216 | 7.6, 6.8 |
| A thread that writes the links, with a beat of 300 µs | 4.6, 4.7 | 214, 203 | 8.6, 8.8 |

## The choice

All quiet work stays on the poller. Reviews, barriers and snapshots go to other workers: with them on the poller the wave on 16 cores had 8.1 ms and a worst second of 10.2, against 7.7 and 8.3, in one run each.

The beat is three times what a round spends writing, which is about 300 µs here. It buys about 0.4 ms for 22 µs a write, so **it gives up the aim for CPU in favour of the one for latency.**

Hot groups' bandwidth is the other trade. On 16 cores, 62,000 hot writes a second left the wave at 7.7 ms, and 88,000 at 9.0 with a worst second of 10.2. On 32 cores, 116,000 left it at 10.0.
So they get more than 25 MB/s only while quiet requests are 1.25 ms under the governor's target.

## Wrong guesses

- **That rounds which the syncs begin save a wait.** They do only if a round is short beside its beat. At three quarters of it, an acknowledgement waits for the whole round, where otherwise it waits for half a beat.
- **That handing work over relieves the poller.** Waking a thread and sharing a group's memory with it cost the poller much of what the work did.
- **That hot groups' bytes were what slowed it.** With their own links it is still 85 to 90% busy beside them on 16 cores, and the p99 did not move. Shared cores and caches are the likely cause, which was not shown.

## What to try next

Two pollers, each with half of the groups and its own links, would halve a round's work with no sharing. By the model above that gains little in the calm, and about 2 ms in the wave, for twice the packets.
