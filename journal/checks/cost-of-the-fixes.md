# What the fixes cost the storm

**Status:** a running record. [Each bug's file](../bugs/README.md) says what its own fix cost.

`quillmark bench storm --short --scale 1`, with release builds of 7c70588 and 80bcfd1 taking turns on one 32-core machine that did nothing else.
80bcfd1 has the first fix of every bug but 54, 68 and 75, and few of the changes that their reviews brought.

| | 7c70588 | 80bcfd1 |
|---|---|---|
| Quiet p99 on the stressed node, calm, ms | 5.12, 4.29, 5.31 | 4.86, 5.12, 4.35 |
| The same beside the hot groups | 6.98, 5.31, 6.02 | 5.82, 6.66, 5.50 |
| The same in the wave | 8.70, 7.04, 7.17 | 7.55, 8.58, 6.53 |
| The wave's worst second | 9.98, 7.81, 7.87 | 8.32, 16, 6.91 |
| CPU for a calm write, µs | 278, 258, 277 | 274, 278, 262 |
| Wrong answers, of over 3 million in each run | 0 | 0 |

The difference is within the spread of the runs. The storm does not use plain `Execute`, backups, second moves or TLS, where the fixes added most work, and those were not timed.

## Later fixes

The same comparison, twice more. 8c9927f adds the fixes of bugs 54, 68 and 75, among others. 227251b also [compares two copies before every move](../bugs/98-laggard-gets-a-damaged-copy.md).
A star marks a run in which the machine's cores waited 130 s or more for their host. In the others that was under 20 s.

| | 7c70588 | 8c9927f | 7c70588 again | 227251b |
|---|---|---|---|---|
| Quiet p99 on the stressed node, calm, ms | 8.06\*, 4.42, 4.29 | 11.9\*, 4.93, 4.99 | 15.2\*, 20.7\*, 9.09 | 16.6\*, 4.54\*, 4.99 |
| The same beside the hot groups | 10.9\*, 5.50, 5.18 | 8.83\*, 7.04, 6.21 | 20.2\*, 22.3\*, 4.86 | 21.8\*, 7.30\*, 6.40 |
| The same in the wave | 21.8\*, 9.34, 5.76 | 15.6\*, 8.45, 7.94 | 31.2\*, 48.1\*, 5.76 | 46.6\*, 27.1\*, **10.6** |
| The wave's length, s | 5.9\*, 5.1, 4.6 | 6.3\*, 4.9, 4.9 | 5.6\*, 6.6\*, 4.6 | 6.7\*, 6.4\*, 6.2 |
| The hot groups' writes a second in the wave, thousands | 16\*, 59, 62 | 26\*, 53, 46 | 17\*, 7\*, 62 | 7\*, 20\*, 32 |
| CPU for a calm write, µs | 274\*, 269, 249 | 279\*, 280, 284 | 255\*, 257\*, 262 | 262\*, 255\*, 272 |

No answer was wrong. The whole run takes about 4% more CPU. **227251b missed the fourth promise in all three runs,** of which only one was undisturbed, and in that one the hot groups got half as much during the wave.
The comparison of copies is the likely cause. It stays, because without it a move can spread damage over the last sound copies.

## Shelved copies, memory, clocks and held directories

c4c8384 has the rest of bug 98's fix, and those of bugs 107, 118, 120 and 127 to 147. It took turns with 0b2396f, which was the last to speak protocol 5. No run was disturbed.

| | 0b2396f | c4c8384 |
|---|---|---|
| Quiet p99 on the stressed node, calm, ms | 5.31, 4.74, 5.12 | 4.80, 4.93, 4.99 |
| The same beside the hot groups | 6.14, 7.36, 5.95 | 7.81, 8.06, 5.70 |
| The same in the wave | **10.6**, **32.5**, 8.32 | 9.09, **15.7**, 8.00 |
| The wave's length, s | 5.8, 5.5, 5.4 | 5.3, 6.0, 5.0 |
| The hot groups' writes a second in the wave, thousands | 30, 34, 54 | 34, 27, 49 |
| CPU for a calm write, µs | 278, 274, 274 | 272, 274, 274 |

No answer was wrong, and the difference is within the spread of the runs. The fourth promise was missed in two runs of the earlier build and in one of the later. The storm has no urgent snapshots, so it does not time those.

## Salvage, landmarks, partings and slow links

a5863659 has the fixes of bugs 44, 148, 158, 165 and 167 to 196. It is the first timed build in which every read of a file passes through [a wrapper](../bugs/44-bad-block-costs-too-much.md). It took turns with 670c927.
The first run of a5863659 waited 31 s for its host, and the others under 11 s.

| | 670c927 | a5863659 |
|---|---|---|
| Quiet p99 on the stressed node, calm, ms | 5.31, 5.12, 5.06 | 6.46, 5.31, 4.80 |
| The same beside the hot groups | 6.78, 5.63, 7.94 | 6.78, 6.27, 5.63 |
| The same in the wave | 9.47, 8.19, **12.2** | **15.1**, 8.45, 8.00 |
| The same in the cleanup | 8.83, 7.36, 7.23 | 9.22, 6.72, **12.0** |
| The hot groups' writes a second in the wave, thousands | 34, 31, 26 | 32, 42, 55 |
| CPU for a calm write, µs | 278, 283, 273 | 281, 286, 270 |

No answer was wrong, and the whole run took the same CPU. The fourth promise was missed in one run of the earlier build and in two of the later, which three runs cannot tell from chance.
The storm's data is small, so it says little of reads from the disk. Later fixes were not timed.

## The fixes so far, against the first build

03d86532 ends with a fix for [bug 258](../bugs/258-two-small-steps.md). It took turns with 7c70588, so this compares all the fixes up to it, and not only those since the last section.
A star marks the run that waited 68 s for its host. The first run of 03d86532 waited 5 s, and the others about 2 s or less.

| | 7c70588 | 03d86532 |
|---|---|---|
| Quiet p99 on the stressed node, calm, ms | 6.72\*, 5.38, 4.74 | 5.57, 7.04, 4.99 |
| The same beside the hot groups | 9.73\*, 6.27, 6.14 | 5.95, 6.59, 6.02 |
| The same in the wave | **13.95**\*, 6.98, 8.13 | 9.22, **10.88**, 8.45 |
| The same in the cleanup | 9.98\*, 6.21, 6.14 | 6.08, 6.78, 6.46 |
| The fourth promise | **missed**\*, held, held | held, **over 10 ms but not judged**, held |
| The machine's own limit, p99, ms | 3.78\*, 3.01, 3.10 | 3.26, 58.88, 3.07 |
| The wave's length, s | 5.9\*, 4.9, 5.3 | 5.9, 5.4, 5.5 |
| The hot groups' writes a second in the wave, thousands | 16\*, 62, 61 | 32, 36, 40 |
| CPU for a calm write, µs | 286\*, 285, 276 | 288, 291, 284 |
| CPU for the whole run, s | 834\*, 835, 840 | 890, 871, 882 |
| Wrong answers, of about 2.5 to 3.3 million in each run | 0, 0, 0 | 0, 0, 0 |

Each build held the fourth promise in two runs of three. The second run of 03d86532 went over 10 ms, and the benchmark did not judge it, because the machine's own limit measured 58.88 ms. That run did not wait long for its host, and the cause is not known.
In the wave, all three runs of 03d86532 had a higher p99 than the two undisturbed runs of 7c70588, and the hot groups got a half to two thirds as much. The whole run took about 6% more CPU, by the medians.
Three runs cannot say how often either build misses, how much the p99 has risen, or which fix is the cause. Later fixes were not timed.

## Corroborated writes, against the first build

b91b6c4d ends with the fix of [bug 254](../bugs/254-backup-lacks-a-damaged-leaders-write.md), which adds a round trip to every write. It took turns with 7c70588, so this too compares all the fixes up to it.
A star marks the run that waited 86 s for its host. The first run of b91b6c4d waited 14 s, and the others about 2 s or less.

| | 7c70588 | b91b6c4d |
|---|---|---|
| Quiet p99 on the stressed node, calm, ms | 6.40\*, 4.86, 4.48 | 6.21, 6.40, 6.02 |
| The same beside the hot groups | 8.70\*, **31.49**, 5.57 | 7.36, **20.99**, 6.59 |
| The same in the wave | **12.03**\*, 7.17, 6.08 | 8.96, 9.98, 9.60 |
| The same in the cleanup | **10.62**\*, 5.89, 5.57 | 7.74, 7.68, 7.68 |
| The fourth promise | **missed**\*, **missed**, held | held, **missed**, held |
| The machine's own limit, p99, ms | 3.49\*, 2.78, 2.98 | 5.18, 2.88, 2.75 |
| The wave's length, s | 6.2\*, 5.0, 5.3 | 5.7, 5.8, 5.7 |
| The hot groups' writes a second in the wave, thousands | 30\*, 62, 62 | 26, 29, 37 |
| CPU for a calm write, µs | 279\*, 263, 264 | 303, 302, 291 |
| CPU for the whole run, s | 820\*, 801, 796 | 915, 907, 882 |
| Wrong answers, of about 2.7 to 3.3 million in each run | 0, 0, 0 | 0, 0, 0 |

b91b6c4d held the fourth promise in two runs of three, and 7c70588 in one. The second run of each missed it beside the hot groups, with a worst second of 54 ms. Neither waited long for its host, and the cause is not known.
**The later build is slower all the same.** Against the two undisturbed runs of 7c70588, its p99 was about 1.5 ms higher in the calm, 2 in the cleanup and 3 in the wave, where that leaves about 1 ms of room or less.
The hot groups got 42 to 60% as much in the wave. The whole run took about 13% more CPU, by the medians, where the last section had 6%.
b91b6c4d did not take turns with the build just before it, so these runs do not show how much of that is due to bug 254's fix. Three runs cannot say how often either build misses. Later fixes were not timed.

## Drafts and receipts, against corroborated writes

c16870ab has [drafts and receipts](../47-drafts-and-receipts.md), made and stored in the apply pool. It took turns with 79fb89a9 on a 32-core EPYC virtual machine. Both were release builds with fat link-time optimisation and no debug information,
and both got their load from c16870ab's generator, by `--node-binary`. Each round ran the storm on 32 cores and then on 16. The first also ran `quiet-reads`, and the third `overwrites --scale 0.25`.
A star marks the round that waited 456 s for its host. c16870ab's third waited 29 s, and the others about 2 s or less. The wait is known only for a whole round. Latencies are the stressed node's p99, in ms.

| | c16870ab, 32 cores | 79fb89a9, 32 cores | c16870ab, 16 cores | 79fb89a9, 16 cores |
|---|---|---|---|---|
| Calm | 4.2, 36\*, 5.4 | 6.4, 6.1, 6.0 | 5.7, 11.8\*, 8.8 | 7.0, 6.5, 6.7 |
| Hot | 5.5, 35\*, 6.7 | 7.0, 7.9, 6.8 | 12.5, 16.1\*, 21 | 11.0, 9.2, 9.3 |
| Wave | 6.9, 55\*, 8.6 | 9.5, 9.0, 9.7 | 23, 31\*, 91 | 41, 79, 57 |
| Cleanup | 6.5, 49\*, 8.5 | 7.6, 7.7, 7.7 | 14.7, 15.1\*, 51 | 17.2, 15.6, 15.2 |
| The 10 ms | met, **missed**\*, met | met, met, met | **missed**, **missed**\*, **missed** | **missed**, **missed**, **missed** |
| Worst second | 9.7, 73\*, 27 | 10.8, 11.1, 11.0 | 42, 41\*, 100 | 48, 96, 69 |
| The limit | 2.9, 2.9\*, 2.9 | 3.0, 2.8, 2.9 | 2.6, 5.6\*, 3.2 | 2.6, 2.6, 2.7 |
| Slowest hot group, thousands of writes/s | 12.3, 1.3\*, 7.7 | 5.2, 6.8, 6.4 | 3.7, 3.5\*, 1.9 | 2.8, 1.7, 2.0 |
| Removals acknowledged, s | 4.9, 6.4\*, 5.4 | 5.7, 5.8, 5.5 | 5.6, 6.2\*, 6.5 | 6.4, 5.8, 5.9 |
| CPU for a calm write over all nodes, µs | 336, 334\*, 353 | 300, 303, 287 | 322, 328\*, 346 | 285, 291, 290 |
| The hot groups' writes a second in the wave, thousands | 62, 6.8\*, 38 | 26, 34, 32 | 19.1, 17.7\*, 9.6 | 14.0, 8.9, 10.2 |

No answer was wrong. [storm.csv](../data/storm.csv) and [reads-and-overwrites.csv](../data/reads-and-overwrites.csv) had the runs, up to bd2b70c2.

On 32 cores 79fb89a9 held the fourth promise in three runs, and c16870ab in two. Only c16870ab's first round was as undisturbed as the other build's. There it was 2.2 ms faster in the calm and 2.6 in the wave,
and its hot groups got over twice as much in the wave. The disturbed round was not repeated, and no round shows what 79fb89a9 does on so crowded a host.
**A calm write takes more CPU:** 336 µs against 300, by the medians, where 7c70588 took about 260.

On 16 cores both builds missed in every run. c16870ab was slower beside the hot groups each time, and in its third run 0.19% of the wave's quiet writes were not served.
The generator shares those cores, and its own lag had a p99 of 18 ms in that run, and 2 to 3 in the others. 7c70588 had had [10.1 to 11.8 ms](../47-drafts-and-receipts.md#where-a-draft-is-made) in that wave, so both later builds are far slower there.

In single runs, a read took 200 µs of CPU against 179, at a p99 of 3.39 ms against 3.10. A blind overwrite took 1,335 µs against 1,036, and 2.64 disk reads against 0.03, at a p99 of 3.58 ms against 3.78.
