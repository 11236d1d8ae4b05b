# 11. After two failed mounts, majorities ended up on the interim directories

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

Two of five nodes were away past the repair time, and started on empty directories. With no command given, the rebalancer put a majority of 20 groups of 100 on those two.
When the real disks were mounted again, those groups stopped, and 10 lost an acknowledged write. The manual said to run `cluster wait` between the old disks, which could never succeed.

## Cause

Placement treated a disk that had just appeared like any other, though its predecessor might only be unmounted.

## Fix

A disk is *provisional* while an earlier disk of its node is not declared destroyed (`placement/provisional.rs`). That follows from what the map already holds.

- Evening out and moves between zones give no group a second provisional replica, and an operator's move that would is refused.
- Repair, retirement and rebuilding go to another node, or call off a move that is under way. They go ahead only if every other node is provisional, down, drained or has twice its share.
  Without that last clause, replacing every disk in turn would heap all groups on the last nodes.
- The metadata group keeps provisional disks in a minority if it can.
- `status` names provisional disks, counts the groups with a majority on them, and names the disks that groups list and that no node runs on. The manual's steps go by that count.
- Data that was set aside could be deleted while groups that were not yet moving still listed its disk. All groups are now looked at.

On three nodes there is nowhere else to go, so two disks that are replaced in turn still get every group. The count then says when the next old disk may be put back.

## Test

`planning/provisional.rs` in `placement`, `two_interim_directories_that_were_rebuilt_can_be_discarded_together`, `on_three_nodes_the_status_says_when_the_next_old_disk_may_be_put_back` and
`a_disk_has_not_replaced_another_while_groups_that_wait_for_repair_still_list_that`. Moves and the rebalancer run again during `two-failed-mounts`, in `chaos` and in the verifier.

## Cost

Replacing a disk now ends with `cluster destroyed`. While two replacements lack that, some moves are refused, shares may be uneven, and a repaired group may have two replicas in one zone.
Peers may send one new refusal, and the API has the new `notices`. No stored format changed.

## Review

Both reproductions held again. One way round the fix was found, in the fix of [bug 50](50-repair-to-a-full-disk.md): a move whose target was full went on to a second provisional disk, though it could have been called off.
It is now called off (`a_move_to_a_full_disk_is_called_off_rather_than_sent_to_a_second_provisional_one`, which failed first).
Repair that has nowhere else to go still gives a group two. Refusing that would leave it on two copies, so it was left.
