# Prefetches are issued together, so that their page walks overlap

**Status:** in use. **It saves about 1.5 µs of the store's 38 a write, where the aim was 10.**

## The problem

Three nodes of 0.3.1 were profiled in the calm, with 100,000 groups. The flusher took 10% of their CPU and the checkpointer 2.3%, and the store's calls about 6%.
A posting's calls allocate nothing, and copy its changes once. No function but one took over 1.1%.

The hottest instructions were prefetches. In a virtual machine, a prefetch from a page whose address is not cached seems to hold up the processor while it finds that page.
One prefetch for each key, with work or a lock between them, then waits for each page in turn.

## What was tried

The figures are from `postings bare`, with 240,000 groups and 60,000 postings a second. Both builds ran at the same time, on a crowded machine. Samples are those of `perf`, in three pairs of runs.

| Change | Before | After | Verdict |
|---|---|---|---|
| A flush asks for the first line of 16 changes at once, and then for the rest | 1,530, 1,507, 1,634 samples | 843, 735, 769 | Kept. A flush takes 3.2 µs a posting, against 3.6. |
| A batch finds all its addresses under the stripes' locks, and prefetches afterwards | 691, 566, 849 | 515, 358, 541 | Kept. Calls take 3.1 µs, against 3.2, which is within the noise. |
| The checkpointer prefetches for eight commits at a time | 1.1% of a node in those lookups | Not measured | Kept |
| The same for the balances that a flush sets | | No change | No. The wait only moved. |
| A lookup of a balance prefetches only the tags of its sets | 724, in one pair | 801 | No |
| A flush's lists are made at their full size | | No fewer page faults or copies | No |

## What is left

A posting stores five keys: its entry, its balance, its history, its outcome and its group's head. Each is needed for a promise, and an outcome that expires before the flush is already dropped.
The rest follows from shared, sorted files, as [journal 70](70-flush.md) found. A flush visits each write once for each table, and rewrites the head of nearly every group.
Stripes of neighbouring groups would keep those visits on few pages, but a small cluster's groups would then all share one lock, so that was not built.
