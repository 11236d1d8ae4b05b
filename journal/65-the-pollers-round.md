# The poller's round

**Status:** in use (947b07af), now with [a second poller and a shorter beat](89-second-poller.md). eef14d2c has the rounds that the syncs begin. The patches for [sharing the turns](65-sharing-turns.patch) and [splitting the round](65-splitting-rounds.patch) have the other designs, and name the commits that they fit.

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

## The release build's runs

Release builds of 6d304a7f and 79fb89a9 took turns on a 32-core EPYC, with `--short --scale 1`, and 6d304a7f's generator for both. These are all of those runs, and [the manual](investigations/results-on-one-machine.md#the-storm) sets them against the aims.
`half.toml` is `storm-full` with 2,000 groups and a wave of 1,000. It was interrupted at its limit of 400 s, and how far it had come was not recorded. [A run at a quarter of the size](investigations/results-on-one-machine.md#full-groups), of bd2b70c2, did end.

A `wave` line has the window's seconds, the stressed node's p99 and worst second, all nodes' p99, the share served, hot writes a second, and µs a write.
In `figures`, the first `hot` is a p99 in ms, and the second is writes a second in the worst window. Verdicts are cut short, and a run without one passed.

79fb89a9, round 1, from which the host withheld 1.68 s:

    == storm, on 32 cores
    answers: 3174290 checked, 0 wrong, 0 of unknown outcome
     wave 5.9 8.70 9.60 8.70 100% 33690 238
    figures: calm=6.21 hot=6.72 wave=8.70 cleanup=7.42 limit=2.98 worst_second_ms=9.60 cpu_us_per_write=299 quiet=33303 lag=0.264 lag_max_ms=3.71 generator_cores=1.93 hot=33690 hot_slowest_group=6733
    == storm, on 16 cores
    answers: 2221467 checked, 0 wrong, 0 of unknown outcome
     wave 5.7 44.54 51.20 49.15 100% 11410 283
    figures: calm=6.27 hot=9.09 wave=44.54 cleanup=11.78 limit=2.59 worst_second_ms=51.20 cpu_us_per_write=282 quiet=33384 lag=2.82 lag_max_ms=14.98 generator_cores=1.66 hot=11410 hot_slowest_group=2268
    FAILED: the promise `stressed.p99_ms < 10` did

6d304a7f, round 1, from which the host withheld 3.5 s:

    == storm, on 32 cores
    answers: 4659115 checked, 0 wrong, 0 of unknown outcome
     wave 4.6 7.42 9.22 6.78 100% 111814 85
    figures: calm=4.03 hot=4.99 wave=7.42 cleanup=6.34 limit=3.01 worst_second_ms=9.86 cpu_us_per_write=172 quiet=33479 lag=0.206 lag_max_ms=4.22 generator_cores=1.92 hot=111814 hot_slowest_group=22340
    == storm, on 16 cores
    answers: 4158390 checked, 0 wrong, 0 of unknown outcome
     wave 5.1 8.32 8.70 7.87 100% 76024 99
    figures: calm=4.29 hot=6.40 wave=8.32 cleanup=6.78 limit=2.59 worst_second_ms=9.47 cpu_us_per_write=173 quiet=33347 lag=0.800 lag_max_ms=4.80 generator_cores=1.93 hot=76024 hot_slowest_group=15185
    == storm-plain, on 32 cores
    answers: 4537865 checked, 0 wrong, 0 of unknown outcome
     wave 4.5 7.68 9.98 8.96 100% 76900 107
    figures: hot=6.66 wave=7.68 cleanup=6.40 limit=2.75 worst_second_ms=10.62 cpu_us_per_write=75 quiet=33356 lag=0.348 lag_max_ms=5.50 generator_cores=2.56 hot=76900 hot_slowest_group=15372
    == storm --tls, on 32 cores
    answers: 4451708 checked, 0 wrong, 0 of unknown outcome
     wave 4.4 7.04 7.94 12.16 100% 74644 111
    figures: calm=4.54 hot=7.74 wave=7.04 cleanup=6.34 limit=2.82 worst_second_ms=8.96 cpu_us_per_write=178 quiet=33343 lag=0.372 lag_max_ms=13.70 generator_cores=2.07 hot=74644 hot_slowest_group=14910
    FAILED: the promise `quiet.p99_ms < 10` did no

79fb89a9, round 2, from which the host withheld 0.8 s:

    == storm, on 32 cores
    answers: 3101639 checked, 0 wrong, 0 of unknown outcome
     wave 5.9 9.34 11.39 9.22 100% 24818 265
    figures: calm=5.76 hot=6.34 wave=9.34 cleanup=7.49 limit=2.91 worst_second_ms=11.39 cpu_us_per_write=282 quiet=33316 lag=0.234 lag_max_ms=4.22 generator_cores=1.89 hot=24818 hot_slowest_group=4954
    == storm, on 16 cores
    answers: 2606568 checked, 0 wrong, 0 of unknown outcome
     wave 6.2 25.60 33.28 28.67 100% 18364 238
    figures: calm=5.95 hot=9.09 wave=25.60 cleanup=12.54 limit=2.59 worst_second_ms=33.28 cpu_us_per_write=275 quiet=33361 lag=1.78 lag_max_ms=7.42 generator_cores=1.65 hot=18364 hot_slowest_group=3660
    FAILED: the promise `stressed.p99_ms < 10` did

6d304a7f, round 2, from which the host withheld 1.82 s:

    == storm, on 32 cores
    answers: 4569771 checked, 0 wrong, 0 of unknown outcome
     wave 4.9 5.89 6.40 9.73 100% 115003 83
    figures: calm=4.16 hot=4.99 wave=5.89 cleanup=6.14 limit=2.78 worst_second_ms=8.83 cpu_us_per_write=173 quiet=33459 lag=0.206 lag_max_ms=4.54 generator_cores=1.96 hot=109934 hot_slowest_group=21970
    == storm, on 16 cores
    answers: 4188615 checked, 0 wrong, 0 of unknown outcome
     wave 5.3 7.74 8.13 7.81 100% 73532 100
    figures: calm=4.16 hot=7.10 wave=7.74 cleanup=6.46 limit=2.72 worst_second_ms=8.58 cpu_us_per_write=174 quiet=33300 lag=0.768 lag_max_ms=3.87 generator_cores=1.93 hot=73532 hot_slowest_group=14692
    == hot-account-250, on 32 cores
    answers: 5496867 checked, 0 wrong, 0 of unknown outcome
    figures: hot=7.42 limit=2.72 worst_second_ms=12.93 cpu_us_per_write=55 quiet=33312 lag=0.212 lag_max_ms=7.62 generator_cores=2.90 hot=179327 hot_slowest_group=179327
    == quiet-reads, on 32 cores
    answers: 1255409 checked, 0 wrong, 0 of unknown outcome
    figures: alone=- beside=5.44 limit=2.62 worst_second_ms=6.78 cpu_us_per_write=162 quiet=- lag=0.308 lag_max_ms=4.29 generator_cores=1.50 reads_load_p50_ms=1.87 reads_load=4.29
    == execute, on 32 cores
    answers: 1339090 checked, 0 wrong, 0 of unknown outcome
    figures: beside=5.31 limit=2.82 worst_second_ms=9.09 cpu_us_per_write=191 quiet=33282 lag=0.260 lag_max_ms=4.80 generator_cores=1.78 execute_load_p50_ms=3.58 execute_load=6.40

79fb89a9, round 3, from which the host withheld 1.68 s:

    == storm, on 32 cores
    answers: 3022293 checked, 0 wrong, 0 of unknown outcome
     wave 6.0 9.34 10.50 8.96 100% 21097 279
    figures: calm=6.27 hot=7.10 wave=9.34 cleanup=7.68 limit=3.10 worst_second_ms=10.62 cpu_us_per_write=294 quiet=33289 lag=0.308 lag_max_ms=4.35 generator_cores=1.93 hot=21097 hot_slowest_group=4212
    == storm, on 16 cores
    answers: 2333404 checked, 0 wrong, 0 of unknown outcome
     wave 6.0 51.71 62.98 36.35 100% 13072 266
    figures: calm=6.40 hot=8.32 wave=51.71 cleanup=11.78 limit=2.66 worst_second_ms=62.98 cpu_us_per_write=291 quiet=33340 lag=1.70 lag_max_ms=8.13 generator_cores=1.67 hot=13072 hot_slowest_group=2569
    FAILED: the promise `stressed.p99_ms < 10` did

6d304a7f, round 3, from which the host withheld 156.91 s:

    == storm, on 32 cores
    answers: 4686140 checked, 0 wrong, 0 of unknown outcome
     wave 5.5 6.40 10.75 6.02 100% 109152 83
    figures: calm=4.29 hot=5.76 wave=6.40 cleanup=6.59 limit=2.72 worst_second_ms=11.26 cpu_us_per_write=173 quiet=33359 lag=0.236 lag_max_ms=4.16 generator_cores=1.96 hot=109152 hot_slowest_group=21815
    == storm, on 16 cores
    answers: 4092472 checked, 0 wrong, 0 of unknown outcome
     wave 5.4 8 8.96 7.81 100% 77532 96
    figures: calm=4.29 hot=6.72 wave=8 cleanup=6.91 limit=2.59 worst_second_ms=8.96 cpu_us_per_write=176 quiet=33334 lag=0.816 lag_max_ms=3.90 generator_cores=1.96 hot=77532 hot_slowest_group=15479
    == half.toml, on 32 cores
    error: interrupted
    FAILED: interrupted
