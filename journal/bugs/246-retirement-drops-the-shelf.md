# 246. `cluster retire` dropped a shelved copy that had the last right value

**Status:** fixed.

**Found by** a tester, by reading. A developer staged it on four real nodes.

## How it showed

An [unchecked snapshot](98-laggard-gets-a-damaged-copy.md) had spread a leader's damage, and the third node had shelved the only copy that was right. `cluster retire` of that node was accepted, and the group was moved off it.
A retired node exits and is refused for good, so that copy could not be exported again, and its dispute would end with it.

## Cause

A shelved copy outlives a move, so no move waited for one. Nothing in a retirement looked at the shelf.

## Fix

`cluster retire` asks the node first, and is refused if shelved copies stay there for 15 s (`cli/cluster/shelf.rs`).

That misses a node that is down, a copy that is shelved later, and a caller of `Admin.Change`. So a leader whose copy is unchecked also sends no snapshot for a move while a leaving node is being retired and has a shelved copy of that group (`scrub/retirement.rs`). The command says what it waits for.

Two cases are left to the command's question alone: a copy of a group that has already left that node, and a copy that is shelved after the move's snapshot was sent. A node that stays down until it is given up on takes its shelf with it, as any lost disk does.

## Test

`a_node_that_keeps_a_shelved_copy_is_not_retired` and `a_retirement_waits_for_a_copy_that_is_shelved_after_it_began`, in `black_box/shelf.rs`. Both fail without the fix.

## Cost

A retirement can now wait for an operator's `discard-shelved`, and its waiting groups count among the moves under way. That holds for [copies that cannot be compared](164-witness-passes-the-checksum.md) too, so `chaos` now gives that command if a retirement lasts half its limit. Retiring a node that does not answer takes one more `--timeout`. No format changed.

## Review

A tester who did not write the fix broke it on real nodes. The wait ended if the node was restarted or paused, and did not begin if the node came back with the rebalancer on: [bug 256](256-retirement-misses-the-shelf.md), which is fixed.
The wait also held up that group's repair: [bug 257](257-retirement-holds-up-a-repair.md), which is fixed unless that node's disk is full.

The new step of `chaos` was staged from outside a run, by pausing a node and condemning other copies of its groups. It had 11 shelved copies when it was retired, and kept them until `chaos` discarded them, 33 s later.
The retirement ended 5 s after that, and the run passed.
