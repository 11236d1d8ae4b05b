# Payments under load

**Status:** in use. Two of the four targets are missed, and the other two are met only narrowly. [What a payment costs](132-cost-of-a-payment.md) has later changes and figures.

Every figure is one run on an otherwise idle machine with 32 virtual cores: five nodes, 1 ms added to each sync, and a build with thin link-time optimisation. A calm posting cost 219 µs there. No run had a wrong answer.
The code as it stands has neither of the two changes that lost, and is thrifty from 96 tasks and not from 24. It was not timed again.

| Target | Result |
|---|---|
| A transfer in the storm, p99 under 10 ms | 6.9 calm, 8.4 hot, **10.0** in the wave, 9.5 in cleanup. That was before plain writes kept history. |
| 20,000 payments a second, p99 under 25 ms, and quiet postings under 10 | **Missed.** Quiet p99 is 14.5, so the governor holds the fee account back, and 18,500 get through. With `--hot-bandwidth 100` all do, at 47 and 14.6. At 10,000 a second it is 35 and 11.3, and at 5,000 it is 31 and 9.7. |
| 65,000 a second | **Missed:** 46,000, at 465 µs each. The cores are the limit, and no one thread: the busiest manager took 0.7 of one. |
| The coordinator is killed, and nothing waits over 2 s | Met at 5,000 a second: nothing was missed, and the p99 was 99 ms for payments and 762 for strict reads. At 20,000 with `--hot-bandwidth 100` no payment was missed, but 119 statements, 5 reads and 1,051 postings were refused or late. Without that flag half the payments are missed even before the kill. |

## The collapse

In the first run only 1,850 of 20,000 payments a second got through. The governor had cut the fee account to 5 MB/s. Its queue grew beyond the 500 ms for a vote, so every Prepare was run and then given up.
The bounds on tasks did not help, since they are in bytes and not in time.

The simulator shows it with 2,000 payments a second, to an account that is held to 100, 150 or 200 kB/s. These are the payments done, of those offered in the third second:

| | 100 | 150 | 200 |
|---|---|---|---|
| At first | 0 | 0 | 0 |
| (a) A Prepare that has queued for 200 ms is dropped | 0 | 0 | 0 |
| (a), and (b) a window for each group at the coordinator | 0 | 284 | 724 |
| (b), and (c) no Resolve for a Prepare that was refused | 0 | 0 | 437 |
| (a) and (c) | 345 | 621 | 763 |
| **All three** | 371 | 719 | 984 |

I expected (a) to be enough. But each Prepare that it dropped still drew a Resolve, which cannot be dropped, and those took all that the group had. The window is what spares the payers' groups their entries.
Real nodes under the same cut now carry 10,000 to 18,500.

## Asking the home last

A payment cost 660 µs at the peak, and over half of that went to its payer's two entries. If the other votes are in first, the home can vote and decide in one, with no intent and no lock. To the other groups that is a Prepare which came late, so recovery needs no new rule.
But the client waits for two rounds.

| | Always in one round | Thrifty |
|---|---|---|
| The peak | 35,100 a second, 660 µs each | 41,500 to 46,000, 465 to 528 µs. These also have the windows and the beat. |
| 20,000 offered, under the governor | 12,400 served | 17,000 |
| 10,000 offered: median and p99, ms | 9.1 and 35 | 13.8 and 39 |
| The same: CPU for each request, postings included | 367 µs | 358 |

So it pays only near the limit, and begins at about 4,000 payments a second on a node. Seeds from 490,000,000 use it always, or beside any other task.

## No scan for the oldest vote

Each intent had a second key, under its vote, and a scan found the oldest. A survey scanned all attempts. Both stepped over every deletion of a hot group. One record of *cohorts* now gives a lower bound, and says where to look.
On a crowded machine a payment went from 656 to 530 µs, and the apply threads' share fell by about 30%. The load on it differed between those runs.

## What lost

Both are in d33bb44d. At 10,000 a second, with both, a request took 358 µs.

| | Without it | Why it lost |
|---|---|---|
| Steps for a crowded group are unhurried mail | 364 µs, and a higher peak | Probably since acknowledgements give the group its turns anyway |
| The manager takes one turn in 400 µs | 369 µs, and a median 1 ms lower | Within the noise |

## What is left

- **Warm groups seem hardly to share entries.** With 5,000 payments a second the nodes took 14 cores, with 10,000 they took 15.5, and with none about 7, before history. A group may have eight entries in flight, so at 2,000 steps a second nearly each gets its own. Fewer in flight, until the queue is long, is the next thing to try.
- The governor's cut did not bring quiet postings under 10 ms, and cost up to half the payments.
- Ten strict reads a second shut the fee account's gate for about 30 ms each, which by itself would put the payments' p99 near 30.
- A leg takes 44,000 instructions to draft, spread evenly over decoding, locks and history.
