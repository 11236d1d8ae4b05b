# The wave on full groups

**The question.** Does 0.4 serve 99.99% of quiet writes under 10 ms in `storm-full`, with imported balances and more data than memory?

**It does in the calm and beside cold reads and hot groups. It misses 10 ms while a node restarts, and both aims in the large wave, where it is worse than 0.3.1, and no cure was found.** Every answer in every run was right.
[Entry 380](../380-the-wave-on-full-groups.md) later found several of the causes.

## How it was run

The scenario was made smaller, so that a run takes under five minutes. It had four nodes of 1 GiB on one virtual machine with 32 EPYC cores and one disk, and the full rates.
These settings differ from `storm-full`, whose last two windows were left out:

| Setting | Here | In `storm-full` |
|---|---|---|
| `groups`, `fill_bytes` | 2,000 of 1 MiB, which is one and a half times a node's memory | 4,000 of 2 MiB |
| `turnover` | 0.1 | 0.25 |
| The wave | 1,000, cut after 40 s | 2,000 |
| The warm-up; windows of 20 and 10 s; the waits for cleanup | 5 s; 10 and 6 s; cut after 10 s | 20 s; as written; cut after 60 s |

The nodes were 38db32a7 without the compiler's profile, and 9c258c6e with thin link-time optimisation, by turns. The limit's p99 was 2.5 to 2.8 ms, and the host stole at most 0.8%.
[The page on performance](../../docs/performance.md#full-groups) has the p99 and the share served of each window. These are the other figures:

| | 0.4 | 0.3.1 |
|---|---|---|
| Filling, ageing and the import, s | 133, 151, 146 | 141, 161, 145 |
| Reads of the disk for a calm write, 5 to 15 s after the restarts | 0.02, 0.03, 0.02 | 0.35, 0.17, 0.49 |
| The wave, s | 32, over 40, 28 | 33, 38, 26 |
| Its quiet median, ms | 17, 20, 15 | 9.5, 12.5, 6.4 |
| Its quiet writes that were missed | 42,323, 125,210, 271 | 39,567, 72,782, 0 |
| Its cores idle, % | 28, 22, 29 | 41, 40, 44 |
| Its snapshot threads, cores | 2.0, 1.7, 2.2 | 1.0, 0.9, 1.2 |
| The nodes' files at the end, GB | 31, 40, 33 | 27, 28, 22 |

Balances were thus in memory within 5 s of the last restart. **Version 0.3.1 did not collapse at this size,** so these runs do not show that its 3.5% has been cured, but only that its cause, the cold reads, is gone.

The recorders blamed the disk for 437,000, 560,000 and 257,000 of the wave's slow quiet writes, nearly all in the log. They blamed work for 163,000, 127,000 and 255,000, nearly all in a lane.

## Two wrong guesses

These are single runs of later builds, on three more such machines.

**That the moves go too fast.** They never get less than 0.3 of their bandwidth, however slow quiet writes are. A switch set their share during one wave, in which the host stole 0.5%:

| Seconds | Share | Quiet median in each 2 s, ms | p99, ms |
|---|---|---|---|
| 0 to 6 | 0.3 | 6.8, 7.3, 21 | 12, 30, 42 |
| 6 to 14 | 0.03 | 8.6, 8.3, 8.8, 9.3 | 31, 25, 29, 29 |
| 14 to 20 | 0.3 | 21, 23, 28 | 50, 51, inf |
| 20 to 28 | 0.03 | 15, 15, 28, 29 | 41, 35, inf, inf |
| 28 to 64 | By [a controller that may fall to 0.08](wave-on-full-groups.patch), where the slowest node stayed | 12 to 31 | 34 to 46, and inf in three of 18 |

So moves add to the delay, but with hardly any the p99 is still 25 ms or more. That wave served 99.1%, which is within the range of the others, and took twice as long.
The controller was not kept, since it slows every move on a host that is merely noisy. A whole run with it met a host that stole 20 to 38%. It served 61% in a wave of 116 s, and says nothing.

Another run had no restarts, and set shares from 0.01 to 0.3. Its quiet median was already 16 ms before the wave. Its wave served 99.3% at a p99 of 68 ms. A second wave, with no hot groups and with merges that did not yield, served 99.99% at 28 ms in its first 30 s.

**That two connections to each node leave lanes unused.** With eight senders in place of two the wave served 92%, at a median of 27 ms, and the lanes stalled as much.

## What stands in the way

1. **The one disk is saturated.** In those waves it wrote 280 to 340 MB/s and read 360 to 390, and the four logs together were stalled for 3.4 to 4.1 s in each second. In the wave with the switch, some node's merges were in debt throughout, and so could not yield.
   Each group is written far more often than a real one, and a node's write buffer is small, so a real node may merge less. That was not measured.
2. **The lanes stall on work,** for about 2 s in each second over all nodes, against 0.1 to 0.3 before the wave. The three nodes that stay end up with a third more replicas each. What the long rounds do was not found: a profile on a crowded machine, at a fifth of the rate, was flat.
3. **A move costs 90 to 100 ms of CPU** and reads 3.4 to 3.8 MiB to write 2.1. The snapshot threads take twice the cores of 0.3.1's, which was not traced.
4. **On separate machines, filters that leave memory** made [a far worse collapse](separate-machines-0.4.md). Here a request made only 0.25 lookups, so that was not the cause.
