# The baseline

**Status:** measured on version 0.1, with its easier workload.

4912a61 is the first version on which `quillmark bench storm` ran from start to finish with right answers. Later versions are measured
against it. It was right and slow: it could not keep up with the quiet load alone, so its p99 is infinite in every window.

In three runs in turn with version 0.2 it was still infinite in every window, against 7.2 to 8.3 ms in the wave ([those runs](../data/version-0.2.csv)).

Below is each commit's own `quillmark bench storm --short`, alternately, on an otherwise idle 32-core AMD EPYC virtual machine. These are all the
runs made for version 0.1. No answer was wrong, and no election needless. 33,333 quiet writes a second were offered.

| Run | Commit | Stressed p99, ms: calm | Hot | Wave | Cleanup | Quiet served/s, wave | Hot served/s, wave | CPU a write |
|---|---|---|---|---|---|---|---|---|
| 1 | 4912a61 | inf | inf | inf | inf | 18,015 | 829 | 886 µs |
| 2 | 10f646c | 5.3 | 7.0 | **11.1** | 9.1 | 33,246 | 45,480 | 255 µs |
| 3 | 4912a61 | inf | inf | inf | inf | 15,737 | 17 | 981 µs |
| 4 | 10f646c | 4.9 | 6.0 | 8.7 | 8.5 | 33,377 | 60,227 | 245 µs |
| 5 | 4912a61 | inf | inf | inf | inf | 19,056 | 285 | 865 µs |
| 6 | 10f646c | 9.7 | 6.2 | 8.8 | 7.5 | 33,215 | 59,875 | 238 µs |

CPU is over all writes served, and hot ones are cheaper, so that column flatters the gain. A calm write now costs about 400 µs.
Run 2 missed the 10 ms in the wave.

The same again, after the state store began to [merge in tiers](../superseded/tiered-compaction.md):

| Run | Commit | Stressed p99, ms: calm | Hot | Wave | Cleanup | Hot served/s, wave | CPU a write |
|---|---|---|---|---|---|---|---|
| 1 | 4912a61 | inf | inf | inf | inf | 304 | 870 µs |
| 2 | 04462ef | 5.3 | 7.8 | 9.5 | 8.7 | 57,031 | 254 µs |
| 3 | 4912a61 | inf | inf | inf | inf | 277 | 913 µs |
| 4 | 04462ef | 5.4 | 5.8 | 7.7 | 6.9 | 61,060 | 244 µs |
| 5 | 4912a61 | inf | inf | inf | inf | 60 | 925 µs |
| 6 | 04462ef | 5.4 | 5.4 | 7.0 | 6.1 | 61,002 | 243 µs |

And at the end, with the whole `storm` for the newer commit. Other scenarios ran between the pairs.

| Run | Commit | Stressed p99, ms: calm | Hot | Wave | Cleanup | Hot served/s, wave | CPU a write |
|---|---|---|---|---|---|---|---|
| 1 | 4912a61 | inf | inf | inf | inf | 441 | 848 µs |
| 2 | af761bf | 4.9 | 6.7 | 7.0 | 7.5 | 61,176 | 230 µs |
| 3 | 4912a61 | inf | inf | inf | inf | 598 | 841 µs |
| 4 | af761bf | 4.6 | 5.1 | 6.4 | 6.5 | 61,265 | 225 µs |
| 5 | 4912a61 | inf | inf | inf | inf | 339 | 837 µs |
| 6 | af761bf | 4.5 | 5.7 | 6.7 | 6.1 | 61,248 | 223 µs |

The final node, with `--short` for both. The baseline's own cost shows that this host was slower.

| Run | Commit | Stressed p99, ms: calm | Hot | Wave | Cleanup | Hot served/s, wave | CPU a write |
|---|---|---|---|---|---|---|---|
| 1 | 4912a61 | inf | inf | inf | inf | 39 | 984 µs |
| 2 | a6a254e | 5.7 | **10.1** | 9.9 | 8.7 | 57,245 | 252 µs |
| 3 | 4912a61 | inf | inf | inf | inf | 688 | 945 µs |
| 4 | a6a254e | 5.4 | 8.6 | 8.6 | 7.4 | 60,578 | 244 µs |
| 5 | 4912a61 | inf | inf | inf | inf | 310 | 908 µs |
| 6 | a6a254e | 5.3 | 5.8 | 8.7 | 7.0 | 58,669 | 245 µs |

That is worse than af761bf had done, so I alternated those two as well. That machine's host was crowded for four of the runs, and both commits missed the
10 ms in them. The last pair shows no difference, and nor did two pairs on the Xeon: 5.6 and 5.2 in the wave for af761bf, 5.8 and 5.0 for 667fe12.

| Run | Commit | Stressed p99, ms: calm | Hot | Wave | Cleanup | Seconds that the cores waited for the host |
|---|---|---|---|---|---|---|
| 1 | af761bf | 35 | 122 | 324 | 16 | 626 |
| 2 | a6a254e | 15 | 8.1 | **18** | **21** | 374 |
| 3 | af761bf | 24 | 14 | 44 | 25 | 541 |
| 4 | a6a254e | 6.5 | 9.0 | **13** | **19** | 238 |
| 5 | af761bf | 6.9 | 6.6 | 7.6 | 6.4 | 22 |
| 6 | a6a254e | 4.6 | 5.3 | 7.5 | 6.7 | 1 |

With [floors](../superseded/first-vote-floors.md), on the Xeon and with `--short` for both:

| Run | Commit | Stressed p99, ms: calm | Hot | Wave | Cleanup | Hot served/s, wave | CPU a write |
|---|---|---|---|---|---|---|---|
| 1 | 4912a61 | inf | inf | inf | inf | 703 | 857 µs |
| 2 | 86441c2 | 4.9 | 5.8 | 7.3 | 7.0 | 61,080 | 239 µs |
| 3 | 4912a61 | inf | inf | inf | inf | 1,049 | 783 µs |
| 4 | 86441c2 | 4.9 | 5.9 | 7.0 | 7.0 | 61,034 | 240 µs |
| 5 | 4912a61 | inf | inf | inf | inf | 1,199 | 727 µs |
| 6 | 86441c2 | 4.9 | 5.4 | 6.3 | 5.8 | 61,191 | 232 µs |

One more pair ran beside a fault test by mistake. It gave 9.1 in the wave, with a worst second of 23, and the baseline was again infinite.

Those are worse than a6a254e's earlier runs on the same machine, so I alternated the two. A fault test had 8 of the cores and shared the disk, and the storm
was sized down to three quarters. That shows no difference, but is too noisy to rule out a small one.

| Commit | Hot, three runs | Wave | Cleanup | CPU a write, µs |
|---|---|---|---|---|
| a6a254e | 5.6, **15**, **11** | 6.7, 6.7, **10.4** | 6.5, 6.8, 7.2 | 206, 202, 230 |
| 86441c2 | 5.7, **35**, 4.4 | 7.0, 7.3, 5.1 | 5.4, 8.5, 5.6 | 203, 205, 199 |
