# 281. One wrong clock moved ledger time for good

**Status:** fixed. The test is `a_node_that_starts_a_year_ahead_leaves_ledger_time_alone`, with its neighbours in `staged/ledger_time.rs` and `black_box/ledger_time.rs`.

**Found by:** an independent test of transactions.

## How it showed

One node of four restarted a year ahead while a consumer followed the feed there. All later payments were dated a year ahead, so statements through the present lacked them.

## Cause

A node with no steady time gave its own clock to a counter that never falls, and that all others hear. So did one whose clock stepped while it was cut off for over a minute.

## Fix

The steady time goes no further than most clocks in earshot have, and at least two. It is 0 until a second clock is heard, and goes on by the monotonic clock while none is.
`status` names a ledger time that is over a minute ahead. The simulator checks it against the true time. [Entry 134](../134-ledger-time.md) has the design, and the one case that is left.

## Cost

Nothing in speed or format. `Now` on a node that has heard no other clock since it started gives the latest time that any node has had, and not the present.
