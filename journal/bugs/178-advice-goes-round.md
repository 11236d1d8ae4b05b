# 178. After two failed mounts, the advice went round in a loop

**Status:** fixed.

**Found by:** a tester of the repairs, in the review of [bug 151](151-second-interim-disk.md).

## How it showed

Of three real nodes, node 2 had been rebuilt on an interim disk, and 2,000 groups were moving to that of node 1. `status` said to start either on its old disk. With node 2 put back, 1,533 groups stopped.
It then said to change both nodes, and with both changed, to change both again. It also offered to destroy the interim disk of node 2, which the stopped groups needed for their majority.

## Cause

Each node gave advice about its own disks, without asking what its groups depended on. And to change two nodes at once traded one missing majority for another.

## Fix

The advice now comes from which disks each group needs, given those that run (`placement/mounts.rs`, `coordinator/advice.rs`).

- A node is told to stay on its provisional disk while groups would stop without it.
- If groups have stopped, one disk is named: the metadata group's first, and a voter that stays before one that moves.
- `cluster destroyed` is offered only for a disk whose groups have a running majority without it. A node that has gone back to an old disk refuses it for an interim one that may hold the last writes.

[The manual](../../docs/operating/recover.md#failed-mounts) has one node changed at a time.

## Test

`an_interim_disk_that_holds_the_last_writes_is_neither_offered_up_nor_destroyed` uses real nodes. `only_the_interim_disk_that_the_groups_are_moving_to_may_be_taken_out` and
`once_the_wrong_one_is_out_all_are_told_to_put_it_back_and_it_cannot_be_written_off` cover the rule.

The first fails without the fix. Staged as above, `status` now says to leave node 2 alone. With both put back all the same, it named that one disk, which brought back all but 9 groups, and for those it offered to destroy the other.

A script failed two mounts on three to five real nodes under writes, put disks back at random, and then followed the manual. Eleven runs ended on the old disks with every acknowledged write. Two more stopped at a fault in the script.
In one, two nodes of three failed together and were never admitted. `status` named no disk, so the script did nothing. The manual now says to put both back.

## Cost

To give up such an interim disk, its node must be stopped first. A census takes a few more looks at the map on a node that has had several disks, or waits for one.

## Review

Another script followed the manual on three real nodes. With a node down, the advice still went round: that is [bug 203](203-advice-goes-round-with-a-node-down.md). This fix also mends [bug 199](199-manual-destroys-interim-disks.md), which lists the runs.

Where two nodes failed together and were never admitted, `status` said just that, and to put both old disks back brought back every write, in three runs of three.
