# Tiers of tests

**Status:** in use, in `scripts/run-tiers`.

## The problem

`.ci/run` took 24 minutes from a fresh clone on 32 cores, for an aim of 20. Its log showed 946 s of test programs, which `cargo test` runs one after another.
Before them came 93 s of lints and then the build, and after them a storm whose outcome could not fail the run.

| Programs | Seconds, on a quiet machine | Seconds of CPU, on a crowded one |
|---|---|---|
| The black-box tests, eight clusters at a time | 430 | 1,965 |
| `chaos` and the verifier | 81 | 684 |
| The seeds | 159 | 4,867 |
| The core, with the staged simulations | About 110 | 600 |
| The store, the gateway, the client and the rest | About 160 | 180 |

So the longest part used under five cores, and the seeds, which need nothing but cores, waited for it.

## Options

The gains are calculated from that table, and were not timed one by one.

| Option | Gain | Verdict |
|---|---|---|
| The core and the seeds beside the clusters | 270 s | **Taken.** They read no clock, so they run in the kernel's idle class on half of the cores. They should end after about 340 s, before `chaos` begins. |
| The server's tests beside the clusters | 160 s | **Taken,** four at a time, since they share the disk. |
| The lints beside the build | Up to 93 s | **Taken.** They end before any test begins. |
| The storm moves to the long tier | Over a minute | **Taken.** |
| Each seed of the two longest staged tests gets a thread | On a crowded machine, 64 and 50 s became 19 and 27 | **Taken.** They decided the length of the core's tier. |
| More clusters at once | 140 s with twelve | Left. Every test with a timer would have less slack, and the aim does not need it. |
| cargo-nextest | The same overlap | Left. It gives each test a process, but the black-box tests share their limit on clusters, and some ports, in memory. |
| One `cargo test -p` for each tier | No script | Left. Each resolves other features, and so builds much again. Only `core` by itself does that, to do without RocksDB. |

## Results

`scripts/test core` passed in 72 s after its build, at a load average of 50, and with 8 threads for each program. Its longest program took 61 s of that, and now begins first.

The other three tiers passed side by side in 657 s, at load averages of 60 to 80, and with seven black-box tests at a time. Those took 579 s, and the seeds 613.

By calculation `.ci/run` now takes about 17 minutes from a fresh clone. That has not been timed on a quiet machine.
