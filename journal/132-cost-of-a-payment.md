# What a payment costs

**Status:** in use. All of 20,000 payments a second are now served. **Their latency, the peak and the kill still miss their targets.**

## The problem

`payments` served 16,600 of 20,000 a second, at a median of 786 ms. Quiet p99 was 14.6 ms, so the governor held the fee account back, [and that did not help](93-payments-under-load.md).

## Where the time goes

These are cores, over five nodes that share 32 virtual ones, beside 33,333 quiet postings a second. Those alone take about 7.

| Pollers | Apply | Managers | Log | Other workers | Hot links | Flushes and checkpoints |
|---|---|---|---|---|---|---|
| 9.1, of 10 threads | 4.0 | 2.2 | 2.1 | 1.6 | 0.9 | 1.5 |

So a payment takes about 700 µs there, and 510 at the peak. It has about 9 turns and 8 messages between replicas, and 4 steps with their replies. Allocations were not counted.

**The roofline.** A payment needs one entry of its payer's, which costs at least a posting's 220 µs, and two shared legs on three copies, at 4.9 µs each in memory. That is 250 µs, or 90,000 a second on the 22 cores that the nodes get.
A leg really takes 24 µs and the managers 60, and the payer's entry does more than a posting. In a profile no function of ours has over 3% of the whole. The largest part is the write buffer's index, at a quarter of the apply threads' time.

**The p99 is the gate's.** Each of ten strict reads a second shuts the fee account for three rounds and a read. A payment that waited then needs two more. At 6 ms a round that is over 30 ms, so 25 needs rounds of 4, which pollers that are 90% busy do not give.

## What was tried

Single runs of 12 s, with 1 ms added to each sync and thin link-time optimisation. None had a wrong answer. All have the first change below. The first two rows shared 26 s of waiting for the host's cores, and the others under 3.

| Small entries in flight | Manager's beat | Payments served | Median and p99, ms | Quiet p99 | µs a request |
|---|---|---|---|---|---|
| 8, as before | None | All | 18 and 74 | 18.7 | 421 |
| 2 | None | All | 25 and 77 | 24.3 | 391 |
| 1 | 400 µs | All | 16 and 52 | 15.2 | 405 |
| 2, and never thrifty | 400 µs | All | 17 and 83 | 35.8 | 430 |
| 2, in `payments-peak` | 400 µs | 43,300 a second | 42 and 101 | | 514 |

- **A payment is paced at its home.** Its small steps elsewhere keep the usual pace when the governor lowers the share. That alone ended the queue: see the first row. An operator's `--hot-bandwidth` still binds them.
  The price is that payments of many quiet payers, like many quiet postings, are not slowed for other quiet requests' sake.
- **A hot group with two entries in flight starts a third only for 48 requests.** That saves 7% of the CPU. A limit of one may be better here, but would add a whole round trip between distant zones.
- **The manager's beat** took about a tenth from the managers' time, and is not timed by itself.
- **A scan skips the second search of a run** in which it wants nothing. Not timed.

The code as it stands, with 2 and the beat, was timed at 20,000 only on a host that kept its cores waiting for 240 s in 87. It served 19,900, at a median of 96 ms, and missed 2.5% of the quiet postings.
With 61 s of such waiting in 41, `payments-kill` missed 8,792 payments of 260,000, nearly all in the 3 s after the kill.

## What lost

- **Steps as unhurried mail,** so that workers and not pollers draft the payers' entries ([the patch](132-unhurried-steps.patch)). With 52 s of waiting for cores it gave 32 and 97 ms, and 399 µs. No gain showed.
- **A strict read as of a time, with no gate.** Rejected by reasoning. Of two posts, the one that was answered first may have the later time, so the read could show the second without the first.
- **Holding back resolutions in place of votes.** The read would then show no prefix of ledger time.

## Late answers

Under extreme overload, 6% of payments had no answer a second after their deadline. A task has no timer, so its client could wait 0.5 s for a vote and 1.2 s more for the decision.
Tasks are now looked at every 100 ms. One that is overdue is answered as expired if its home was never asked, and otherwise as unknown, like any write. One that waits for a window is busy once it has under 200 ms left.
Tests of the manager show that. The overload itself was not run again.
