# The storm of the release

The nodes are 98425559 (0.4) and 9c258c6e (0.3.1), each a plain `cargo build --release`. They ran by turns on one otherwise idle virtual machine with 32 EPYC cores and one disk. Every answer was right.
[storm-0.4.csv](../data/storm-0.4.csv) has the thirteen storms in their order, and [the page on performance](../../docs/performance.md) has every other run. Rates of 20,000 and more are rounded to thousands.

**The storm kept its promise in nine runs of ten, against one of three.** The miss was 10.4 ms, in a wave. [The earlier comparison](last-comparison-with-0.3.1.md) had seven of ten, with misses of 29 to 295 ms.
That was on another machine, so the gain is not proven to come from [the changes since](../410-fewer-bytes-in-a-storm.md). Version 0.3.1 did no better here than there.

| | 0.4 | 0.3.1 |
|---|---|---|
| The cleanup's p99, ms | 5.8 to 8.6 | 8.1 to 12.7 |
| Written by the end of the calm, GB | 8.5 to 9.0 | 9.6 to 9.7 |
| Written by the end of the storm, GB | 19.2 to 21.1 | 19.4 to 21.2 |
| Hot writes in the cleanup, thousands/s | 82 to 115 | 65 to 97 |

So the storm as a whole writes no less than before, since hot groups take what is saved.

## Floods of writes

These are `flood-writes` on a quiet host. The first two rows ran by turns, without the compiler's profile.

| Build | Capacity, thousands/s | Served at two, five and ten times that, % | Unknown outcomes | Quiet writes missed |
|---|---|---|---|---|
| 99744f9a | 33; 32; 37 | 92, 89, 78; 83, 81, 76; 96, 85, 81 | 640; 30; 1,405 | None |
| 65de188c | 34; 31; 33 | 72, 76, 75; 89, 86, 83; 83, 72, 64 | 47; 95; 60 | None |
| The release | 45; 43 | 84, 73, 53; 94, 76, 71 | 1,436; 661 | 134; 81 |

The later builds serve a smaller part of their capacity, and the cause was not isolated. Where outcomes were unknown, the apply pool had long waited for the disk or for a core. That suggests a full write buffer behind a starved flusher.
The release's `flood-payments` left 760 outcomes unknown, where one run of 99744f9a without the profile left none.
