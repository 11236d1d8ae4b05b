# The storm in 0.4

These are all the storms that were run for [three beats](../265-three-beats.md), [slow spells](../266-slow-spells.md) and [the governor's start](../267-governor-starts-by-slack.md).
They are `quillmark bench storm --short --scale 1`, with release builds, on otherwise idle virtual machines with 32 EPYC cores and one disk. The nodes had none of root's privileges. Every answer was right.
Four figures in a cell are for the calm, hot, wave and cleanup windows. Latencies are the stressed node's, in ms.

## Finding the causes

Switches chose the variants. *First changes* are the log's acknowledgements, four syncs, spread flushes and the governor's start and cuts. They lack the shorter beat, the lanes' sense of cores, and the back-off.

| Variant | Limit's p99 | Most stolen, % | Median | p99 | Worst second | Slowest hot group, thousands/s | Written by the end, GB |
|---|---|---|---|---|---|---|---|
| Before | 2.9 | 0.3 | 3.7, 4.1, 4.1, 4.0 | 5.4, 6.5, 6.7, **14.5** | 20 | 16, 21, 26 | 22 |
| Before | 2.9 | 0.0 | 3.7, 3.9, 4.3, 4.0 | 5.2, 6.1, 6.1, **307** | 410 | 20, 23, 16 | 20 |
| First changes | 3.0 | 0.1 | 3.5, 4.0, 3.9, 4.0 | 5.2, 6.6, 6.2, **21** | 104 | 26, 25, 14 | 21 |
| The same, for 60 s | 2.9 | 1.0 | 3.7, 4.2, 4.3, 4.4 | 6.4, 7.2, 7.6, **16.9** | 56 | 25, 27, 17 | 33 |
| The same, on 16 cores | 3.2 | 0.0 | 3.5, 4.5, 4.5, 4.4 | 5.4, 9.0, 8.7, 9.0 | 10.5 | 15, 6.5, 7.4 | 18 |
| Settings by turns, and a fixed hot share | 2.9 | 0.2 | 3.5, 3.9, 4.2, 4.4 | 5.3, 7.6, 6.8, **16.9** | 86 | 23, 23, 22 | 22 |

## With all the changes

These ran on a second such machine, so the two tables are not by turns. The build also had other work of 0.4, and no profile-guided optimisation.

| Variant | Limit's p99 | Most stolen, % | Median | p99 | Worst second | Slowest hot group, thousands/s | Written by the end, GB |
|---|---|---|---|---|---|---|---|
| As it is | 3.4 | 1.2 | 3.3, 3.4, 3.7, 3.4 | 4.9, 6.5, 6.8, 9.9 | 74 | 23, 19, 13 | 20 |
| | 2.8 | 0.2 | 3.1, 3.4, 3.7, 3.4 | 5.0, 5.7, 6.2, **137** | 260 | 26, 26, 15 | 21 |
| | 3.0 | 0.2 | 3.1, 3.5, 3.5, 3.5 | 4.8, 6.3, 6.3, 6.3 | 9.5 | 25, 23, 20 | 23 |
| The same, for 60 s | 2.8 | 0.5 | 3.0, 3.4, 3.8, 3.8 | 4.5, 7.7, 7.2, **11.4** | 52 | 19, 13, 15 | 30 |
| Without the back-off | 3.0 | 0.2 | 3.1, 3.4, 3.6, 3.4 | 4.5, 6.3, 6.4, **19.2** | 42 | 24, 23, 16 | 22 |
| On 16 cores | 2.8 | 0.0 | 3.1, 4.1, 4.8, 4.4 | 4.4, 7.7, 9.1, 7.7 | 11.1 | 10, 5.0, 6.2 | 17 |
| The same, held to one lane | 2.7 | 0.0 | 3.3, 4.3, 4.2, 4.2 | 4.6, 8.3, 8.8, 8.1 | 13.1 | 15, 8.1, 16 | 19 |

A run under a CPU limit did not start, since its unprivileged nodes might not make their own control groups. So that case is still untimed.

## Against the targets

| Target | Result | Met? |
|---|---|---|
| The worst window under 10 ms in ten runs of ten | Two runs of four on 32 cores. Before, it was none of five. Ten were not run. | **No** |
| Its median at most twice the limit | 10.7 ms. The hot and wave windows alone have 6.3 to 6.5, which is 2.2 times the limit. | **No** |
| The worst second under 10 ms | One run of four | **No** |
| Under 8 ms on 16 cores | 9.1 ms, in one run | **No** |
| 20,000 writes a second for the slowest hot group | In three hot windows of four, two waves, and one cleanup | **Partly** |
| A calm median near the limit's 2.2 ms, at low CPU | 3.1 ms in place of 3.7, and a p99 of 4.5 to 5.0 in place of 5.2 to 5.4. **But a calm write takes 237 to 269 µs of CPU in place of 199.** | **Partly** |

## What is left

**In a slow spell the back-off holds most seconds, but not the disk's long stalls.** These are the stressed node's p99 in each second from a spell's start:

| | Each second's p99, ms | Least written, MB/s |
|---|---|---|
| Without the back-off | 23, 17, 17, 12, 10, 9, 9, 104 | 190 |
| | 16, 23, 19, 22, 14, 13, 10, 5, 5, 14, 21, 56, 13 | 210 |
| | 42, 15, 39, 8, 5 | 260 |
| With it | 8, 8, 10, 9, 9, 9, 74, 22, 6 | 120 |
| | 9, 8, 8, 9, 260, 8, 11, 6 | 120 |
| | 9, 9, 8, 9, 10, 10, 15, 10, 13, 23, 51, 7 | 130 |

Most spells have one second of 50 to 400 ms, with or without it. Earlier traces showed single requests of the disk that took over 70 ms, and these were not traced. All five nodes share that disk, so no majority can hide such a stall.
A disk for each node is the next thing to measure.

**The back-off costs hot groups in a spell,** where they fall to about a quarter of their writes. It also fired outside spells, in three runs of four, for a few seconds each.

**The calm's CPU has gone to the log.** Its threads take 2.1 cores over five nodes in place of 1.2, and the lanes 4.5 to 5.1 in place of 4.1. Fewer syncs while cores are short were not tried.

**On 16 cores a second lane still does harm.** Two opened in place of four, and their wait for cores fell from 4.5 to 2.0. But hot groups gained nothing, and with one lane they got half as much again or more at about the same p99. That is one run of each.
A lone lane hardly waits for a core, so its own wait cannot tell it that a second would. The machine's idle time could.
