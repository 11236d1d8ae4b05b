# 1017. The simulator panicked when it measured a node that had no disk mounted

**Status:** open, in the simulator. It was not traced.

**Found by:** seed 1003009539 at 57461cb1, which fails with "it runs" in `Simulation::measure`. That is an `expect` of the simulator's own, and no oracle. The seed stops there, so it shows nothing about later events.

## Test

None is pinned. `simulate --replay 1003009539` shows it at that commit.
