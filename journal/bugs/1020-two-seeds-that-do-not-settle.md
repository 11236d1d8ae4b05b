# 1020. Two seeds with wrong clocks lack service, and were not traced

**Status:** open. Neither shows a loss or a wrong answer.

| Seed | It fails with | Its faults include |
|---|---|---|
| 953006120 | "group 6 has a connected majority, and does not serve" | Seven nodes, crashes of all of them, jumps of clocks and splits |
| 253006166 | "retired node 1 still runs" | Three nodes at first, unseen steps of clocks, clones and wiped disks |

Both pass at 99744f9a and a886f72d, and fail from d687ddc9 through 57461cb1. That may be only a changed course, in which they meet a cost of [the fixed number of clocks](../370-a-fixed-number-of-clocks.md).

## Test

None is pinned. `simulate --replay SEED` shows each at those commits.
