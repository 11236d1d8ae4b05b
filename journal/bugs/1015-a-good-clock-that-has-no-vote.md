# 1015. After a restart of all nodes, three good clocks date no write, since one of them has no vote

**Status:** open. It is probably [the price of a fixed number of clocks](../370-a-fixed-number-of-clocks.md#the-price), which the simulator's oracle of service knows only in part. No experiment has confirmed that. No answer was wrong.

**Found by:** seed 263009250, which fails with "group 1 has a connected majority, and does not serve". It fails at 53658a08, 2ea74c48 and e3c0a442, and passes at d687ddc9.
The runs at d687ddc9 and 53658a08 part at line 3,507 of 23,875. That suggests a changed course, but does not rule out a regression from a61e5ee4, which lies between them.

## What the trace shows

- At 46.4 s an `UnseenClockStep` halts all seven nodes. That fault always sets node 1's clock, whichever node the trace names.
- From 49.6 s a lasting cut parts nodes 1, 2, 3 and 7 from nodes 4, 5 and 6. Node 4 had started 76 ms before, and node 5 under a second before.
- Group 1 has all three voters on nodes 1, 2 and 3, with equal logs. Node 3 leads, and answers `BUSY` until the run ends at 80.6 s. Calls are refused with "too few clocks agree on the time for a write to be dated".
- The metadata group's voters are nodes 2, 3 and 4. It has no leader, so the map stays at version 10.

## What is inferred

`clock_voters` takes the metadata group's members and then the lowest other nodes, which gives 2, 3, 4, 1 and 5. After a start of all nodes, three of those must agree.
The larger side hears only 1, 2 and 3, and node 1's clock is wrong. Node 7's clock is right, but has no vote, and gets none while the map cannot change.

`can_date` in `sim/waits.rs` demands service once a node reaches most of the metadata group and any three nodes. It does not ask whether those three are voters, or whether their clocks agree.
So either the oracle must count the voters that agree, or the product must let other clocks stand in for silent voters. The second needs a new argument that two wrong clocks cannot prevail.

## What was not traced

- Node 1's error and each node's list of voters. The trace prints neither, and one such step in five is zero.
- Why nodes 2, 3 and 7 got no cluster clock before the cut.
- Whether healing the cut or setting node 1's clock ends it. By the rule, either should.
