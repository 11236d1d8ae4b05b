# The margin on 16 cores

**Status:** in use. **The aims for the worst second, for CPU and for hot groups on 16 cores are still missed.**

## The problem

[History](68-history.md) and [the second poller](89-second-poller.md) came together. Afterwards two storms of six missed the 10 ms, and a calm write cost 300 µs, where it had cost 173.
No run had separated the two.

## The causes

These are single short storms on a quiet 32-core EPYC virtual machine, with thin link-time optimisation and [settings from the environment](109-settings.patch). No answer was wrong in any run.
Cells give the stressed node's quiet p99 in ms. **Runs of one setting differ by a millisecond or more, so close rows cannot be ranked.**

| | Calm | Hot | Wave | Cleanup | Hot writes/s in the wave | CPU a calm write, µs |
|---|---|---|---|---|---|---|
| **16 cores:** 0be6a20e, before both | 4.3 | 7.1 | 7.7 | 7.4 | 73,000 | 173 |
| 803e8126, with both | 4.9 | 9.0 | 9.3 | 8.3 | 52,000 | 301 |
| The same settings, with the tracer | 5.0 | 9.2 | 11.1 | 9.3 | 36,000 | 303 |
| Without history | 4.0 | 7.9 | 9.2 | 8.8 | 68,000 | 267 |
| One poller | 4.9 | 8.2 | 10.5 | 9.0 | 33,000 | 249 |
| Longer beats for both pollers | 5.2 | 8.3 | 10.1 | 8.7 | 52,000 | 290 |
| Bulk threads in the idle class | 5.0 | 12.2 | 11.8 | 9.9 | 34,000 | 310 |
| **A target of 6 ms, and a lower start** | 4.6 | 7.5 | 8.7 | 8.4 | 59,000 | 296 |
| That with 5.5 ms, and the tracer | 5.6 | 7.9 | 9.0 | 7.3 | 28,000 | 301 |
| **32 cores:** 0be6a20e | 4.2 | 5.2 | 11.9 | 7.0 | 75,000 | 177 |
| 803e8126 | 4.0 | 6.3 | 6.0 | 10.9 | 112,000 | 308 |
| The same settings, with the tracer | 4.1 | 6.4 | 6.0 | 6.6 | 112,000 | 309 |
| Without history | 3.6 | 4.9 | 6.8 | 6.4 | 114,000 | 272 |
| The idle class, and 5.5 ms | 5.1 | 5.5 | 5.6 | 6.4 | 67,000 | 304 |
| 6 ms, the lower start, a longer beat for the second poller, and the tracer | 5.6 | 7.2 | 6.8 | 8.0 | 113,000 | 305 |

By itself, history costs about 35 µs a write, or 13%, and the second poller about 50. Much of history's part is a flush and its merges, which now fall in the calm window.
**Taking either away does not bring the wave on 16 cores back.** So history stays on for every write.

The misses have two different causes.

- **On 16 cores,** the governor held a node's own p99 at its target of 7 ms, and clients saw about 2 ms more. In the wave the ten pollers ran for 5.6 cores, and waited for 2.6.
  A lone poller hardly waits, but is then busy 92% of the time.
- **On 32 cores,** nearly every stall over 6 ms that the tracer caught was the disk's flush of its cache, often on all five nodes at once. Those lasted up to 15 ms.
  Several earlier runs had a half second with a p99 of 20 to 56 ms, late in the cleanup. None as bad came while the tracer ran, so their cause is not known.

## Fewer syncs, and a leaner node

These all have the target of 6 ms and the lower start. They are shorter storms on 16 cores, without the cleanup.

| | Calm | Hot | Wave | Hot writes/s in the wave | CPU a calm write, µs |
|---|---|---|---|---|---|
| Four overlapping syncs, as before | 4.2 | 8.8 | 8.6 | 32,000 | 287 |
| **Three** | 4.2 | 8.0 | 8.8 | 66,000 | 264 |
| Two, in two runs | 4.0, 3.8 | 9.2, 8.2 | 9.9, 8.6 | 33,000, 51,000 | 257, 259 |
| Two, on 32 cores | 4.6 | 7.3 | 7.0 | 106,000 | 268 |
| Two, and longer beats | 4.5 | 8.6 | 8.4 | 28,000 | 245 |
| Two, one poller and a longer beat | 4.8 | 8.1 | 9.7 | 36,000 | 195 |
| Four, one poller, a longer beat, and acknowledgements left to the poller | 4.9 | 8.6 | 9.5 | 32,000 | 204 |

Two more runs, of the last row with three syncs, say nothing of it. The host withheld 90 and 468 s of CPU from them. One wave had 92 ms, and the other served 93%.

## The choice

- **The target is 6 ms.** That replaces two rules: 7 ms up to a whole share, and 5.75 beyond it.
- **Hot groups start at about a whole share,** not at 1.85, and need about a second to get there. This and the target were only timed together.
- **Three syncs overlap.** By itself that saves 23 µs a write, at no cost in latency that could be seen.

The price is that on a short machine, hot groups give way sooner. Their rate there varied too much between runs to say by how much.
One poller would save another 60 µs, but its waves had 9.5 and 9.7 ms. The 10 ms comes first.

## Wrong guesses

- That history was to blame, and would have to become a choice.
- That the idle class would free cores for the pollers. It gave the worst run on 16 cores, and a wave of 8 s.

## What is left

No setting came near 120 µs. The pollers alone take 135 with one and 195 with two, in no single function. The worst second is over 10 ms in most runs, on either number of cores.
The governor still does not hear how long requests wait in sockets, or what followers suffer.
