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
