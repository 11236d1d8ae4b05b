# 50. Repair sent a dead node's groups to a full disk, and nothing could call that off

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

One disk of 20 was full, and its groups had been moved away. Another node died, and 30 of its 32 groups waited for the full disk. `move`, `drain` and `retire` changed nothing.

## Cause

Placement did not know of full disks, and preferred the node with the fewest replicas. A move was redirected only when its target was given up on.

## Fix

A full node tells the metadata group's leader so every second, and is then given no replicas. Moves that are under way to it, the metadata group's too, go to another node or are called off, and its replica stays listed as leaving (`placement/full_disks.rs`).
A move whose target an operator chose waits for room while the group has three copies, until that node is drained or retired.

## Test

`repair_does_not_wait_for_a_full_disk`, and `planning/full_disks.rs` in `placement`. `the_rules_hold_under_any_commands` now has full disks too.

## Cost

One new request between peers, once a second from each full node. No stored format changed.

## Review

The reproduction held again, and repair ends beside a disk that fills and empties 40 times (`repair_ends_beside_a_disk_that_keeps_filling_and_emptying`).

But `repair_does_not_wait_for_a_full_disk` failed in 3 runs of 24. A full disk refused a snapshot only at its first chunk, and a group with no data has none. So a move that began just before the report arrived
gave the group a voter there, and it then refused all data. Such a snapshot is now refused too (`a_group_with_no_data_gets_no_voter_on_a_full_disk`, which failed first). The older test is unchanged, and then passed 40 times of 40.
The fix also opened a way round that of [bug 11](11-provisional-disks.md#review), which is closed.
