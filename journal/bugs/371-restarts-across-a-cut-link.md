# 371. Restarting both ends of a cut link stops their groups

**Status:** fixed, from cluster version 10. The test is `every_group_serves_after_both_ends_of_a_cut_link_have_restarted`.

**Found by:** an independent test of replication and disks, on b7620627.

## How it showed

Link 1-2 is cut, and each end is killed and started, 20 s apart. Seven groups of 12 and the metadata group stop until the link returns, or `trust-disks` is run. On three nodes all do.

## Cause

Vote floors are asked only over a direct link (`coordinator/recovery/requester.rs`), and neither end is fenced.

## Fix

A node asks for a floor that it lacks through any neighbour that hears the other end (`coordinator/relays.rs`). A heartbeat used to come first, and made the responder do two things, which it now does for the relayed question too:
it stores the boot that asks, and counts it as met, so that it vouches for no earlier parting. [The model](../checks/recovery-model.md#relayed-answers) loses a write without either, and `sim/staged/relayed_floors.rs` stages both.

A fenced disk is not asked in this way. Its floor could hold up an election for which the mark would have sufficed.

## Cost

Two more kinds of note are relayed, which waits for cluster version 10. Two nodes that have no neighbour in common still wait for each other.
