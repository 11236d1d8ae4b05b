# 47. A full node that had been away could never be emptied

**Status:** fixed. Its fix led to bugs [120](120-entries-of-a-surrendered-copy.md) and [131](131-surrender-beside-an-unsynced-leader.md).

**Found by:** the review of commit 7c70588.

## How it showed

A full node was stopped while the others took 120 MiB. Once it was back, deleting every key freed nothing on it, and its groups refused new data for good.

## Cause

It took the entries that it had missed until it had no room for more, and the deletes lay behind those. It also refused all snapshots.

## Fix

A leader tries a snapshot each third time that a follower with a full disk fails to answer. A full disk takes one that replaces a copy, within half of what is
free above a quarter of its reserve. The old copy is then cleaned up. A snapshot that a full disk refused is not resumed, since a later one may be smaller.
A node that has no room even for deletes shows as `slow`, and hands its groups over.

Three more parts came later.

- **Health.** A group with a voter on a full disk counts as unable to serve, so `status`, `/healthz`, `/readyz` and `cluster wait` fail, and name the node.
- **A large group.** What the deletes left might still not fit beside the old copy: over about 5 MiB on the smallest disk, and 512 MiB on the largest. The node now reads such a snapshot
  to its end without storing it. If it is smaller than the old copy by an eighth, and two other voters have sound copies that have come as far, the node *surrenders* its own (`snapshots/surrender.rs`).
  That is a verdict which nothing can lift, and after which the copy's keys are deleted. The replica keeps its log and its vote, and the leader sends the same snapshot again.
- **Snapshots that filled the disk** were all discarded at once, and begun again within seconds, for ever. They now wait 4 s for room, and then give way one at a time.
  One that has is refused until there is more room, or for 30 s, or for four times as long as it had taken (`snapshots/shortage.rs`).

## Test

`a_full_node_that_has_missed_more_than_it_can_hold_is_emptied_by_deletes`, `a_follower_with_no_room_for_what_it_missed_gets_a_snapshot_of_what_is_left`,
`a_node_with_no_room_even_for_deletes_lets_others_lead`.

For the later parts: `the_cluster_is_not_well_while_a_full_disk_stops_its_writes`, `a_full_node_that_lags_is_emptied_by_deletes_that_leave_a_large_group`,
`a_snapshot_that_does_not_fit_is_not_begun_again_until_there_is_more_room`, `a_surrendered_copy_gives_its_space_back_and_is_condemned_until_it_is_replaced`
and `a_copy_is_surrendered_only_beside_two_that_are_sound_and_as_far`.
By hand, the node was killed just after its surrender, three times, and twice its leader was restarted too. Each time the cluster became healthy, with the disk emptied.

## Cost

While such a node stays full, each group in which it lags begins a snapshot every few seconds, at the governed rate. One of those at a time is read as far as the size of the old copy.

From a surrender until the snapshot has arrived, the group has two copies. If both of their disks are destroyed just then, `cluster recover` has no stale third to fall back on.
A surrender is a new record in the state store, and a snapshot has a new answer on the wire. A snapshot that fills a disk keeps it full for up to 12 s longer.

## Review

This was of the first part alone. The reproduction held. The test had been narrowed from all groups to one, so its first form is back as `a_full_node_that_lags_in_every_group_is_emptied_by_deletes`.
That form also passes at 7c70588, so it is the narrow one that shows this bug.

With all three disks full, 15 s of writes caused no handover. With no room even for deletes on any, two nodes handed their groups to the third, and 40 of 8,880 deletes had an unknown outcome. All went on once there was room.

The later parts had a review of their own.

- **A race could have lost writes.** A write that was under way could take a copy further after the others' positions had been checked. The log would then forget entries that only the leader was known to hold.
  The store now drops a write to a condemned copy, and surrenders only a copy that is still where it was checked. It was found by reading, and `a_surrendered_copy_gets_no_further_than_was_allowed` shows it.
- **Faults just after a surrender lost nothing.** The leader was killed for good (3 times) or wiped (6), another node came back on an old disk (1), and all were killed during the purge (1). Every key was then read back rightly.
  With all killed and one wiped as well, the cluster waits for `cluster destroyed`, as it does without a surrender. That and `cluster recover` were not tried. The simulator has since been given surrenders (`three_hundred_seeds_lose_nothing_by_a_surrender`).
- **In 4 of those 9 losses of the leader, the disk did not get its room back.** That is [bug 120](120-entries-of-a-surrendered-copy.md).
- `snapshots_that_fill_a_disk_together_give_way_in_turn` is new. The reproduction held three times of three. An earlier failure of it, one in four, is still unexplained.

Surrender was later tried with the operator's commands, on real nodes.

- **One other disk destroyed.** The leader was killed and wiped just after the surrender, and declared destroyed. Every key was read rightly, the disk was emptied, and `cluster recover` found nothing to revive.
  That is `a_leader_that_is_destroyed_just_after_a_surrender_costs_no_write_and_no_room`.
- **Both destroyed,** once, by hand. `cluster recover` revived the other groups, named this one and failed, before and after a restart. `keep-copy --reinstate`, which it suggests, was refused, and a read got no answer.
  So what is left of a surrendered copy is never served. That group needs a backup, as "Cost" says.
