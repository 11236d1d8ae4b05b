# 375. Repair sends groups to a node whose store has stalled

**Status:** fixed. The test is `neither_a_repair_nor_a_retirement_waits_for_a_node_that_takes_no_copies`.

**Found by:** an independent test of replication and disks, on b7620627.

## How it showed

They still have two copies 80 s later, though a sound node has room. Neither `drain` nor `move` helped.

## Cause

`is_open` in `placement/draft.rs` ignores unwilling nodes, and a move is redirected only if its target is gone or full.

## Fix

A repair or a retirement whose target makes no progress for 10 s goes to another node, whatever the reason (`coordinator/metadata/arrivals.rs`, `placement/stuck.rs`). Within the best zone, a node that is unwilling to lead is chosen last.
[Entry 146](../146-moves-that-do-not-get-on.md) has the options.

## Cost

A move that is only very slow can lose what it had copied, twice. The group may get two replicas in one zone until the stalled node recovers. Nothing new is sent or stored.
A move of a group that has its three copies, and no retiring node, still waits for the target that it was given.
