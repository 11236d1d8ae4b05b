# 402. What bounds the peak of payments

**Status:** the aim of 210,000 a second is missed, and nothing here comes near it.

## Where the time goes

`payments-peak` served 104,000 to 110,000 a second, at about 209 µs each, with a fifth of 32 cores idle. **No thread saturates.** The load keeps 2,000 payments in flight, and ten strict reads a second [pause them all](280-pause-for-reads.md).
At that cost even 32 full cores would carry 153,000. The aim needs about 130 µs, once the load has its cores, and a plain write at its own peak takes 110.

| Threads | Cores at the peak, from [the second comparison](investigations/second-comparison-with-0.3.1.md) | Share of a new profile, % |
|---|---|---|
| Lanes | 14.8 | 51 |
| Log | 1.7 | 14 |
| Flusher | 1.6 | 7 |
| Apply pool | 1.6 | 6 |
| Coordinator | 0.7 | 9 |

The profile is of a release build on 8 cores of a crowded machine, which served 20,000 a second. It is flat: the largest function of ours is the lanes' loop, with all that is inlined into it, at 6.6%.

These are instructions in the core over three replicas, for a payment with one credit under a standing prepare (`scripts/count-instructions sale`), before the changes below.

| Part | Thousands |
|---|---|
| All | 184 |
| A plain write, for comparison | 88 |
| Decoding the step, on each replica | 18 |
| Trying the payer's leg, before it is run | 12 |
| Running it, with its history | 15 |
| Taking the credit, and finalizing it | 22 |
| The holder, with encoding the step and the neighbour's answer | 20 |

## What each change gained

None changes a byte that is stored or sent.

| | Under a standing prepare, thousands of instructions | By two-phase commit |
|---|---|---|
| Before | 184.1 | 797 |
| Byte strings are encoded whole, and postcard appends directly | 180.7 | 782 |
| And a decoder for the usual legs, and no decoding of results that nobody reads | 170.7 | 751 |

The last two were counted together. By the profile of calls, the decoder gives about 5,700 of the first column's gain and the results about 3,300. Allocations fell from about 72 to 59, and from about 485 to 444.
That is 7% of the core's instructions, and so perhaps 3% of the CPU.

## What was not done

These were judged by reading.

| Idea | Why not |
|---|---|
| Run the payer's leg once | It would save 8,000 instructions. The state hash covers the trial's outcome, so it needs a new kind of entry. |
| Space the reads' pauses out | It might add a tenth to the peak, and would add 100 ms or more to each read. |
| Standing prepares for the market's 60 busiest merchants, with slower deposits | It would save about half an entry of four. Half of the payments would still take two rounds, so their p99 would stay. A restart would need twelve times the sweeps. |

## The market's trial balance

Its bulk threads took 4.3 cores for 13 s, which is 140 µs for each group, and a profile shows them setting up scans. But a survey counts a scan as 1 KiB against an allowance of at least 67 MB/s.
**So the background throttle never holds back a survey of small groups.** Counting a scan as 32 KiB would, but it would also slow a trial balance on an idle cluster, and a page of `Sum` could outlast its client's timeout if the throttle fell during it. That was not changed.
