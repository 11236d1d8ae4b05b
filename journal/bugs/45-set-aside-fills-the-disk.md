# 45. Data that was set aside filled the disk, so the rebuild never ended

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

A node whose disk was 55% full found damage at start-up. It was rebuilt only in part, and 18 of 32 groups refused writes for good.

## Cause

The old store was deleted only after the rebuild, and the rebuild needed its space.

## Fix

If the rebuild would leave room short, or room is short already, the old store is deleted at once when every group that still lists it has a majority of its other members running (`coordinator/old_disks.rs`),
and two of its voters show copies that are up to date and not condemned (`scrub/elsewhere.rs`).
Until then it is kept, and the log says why. A first version waited until room was short and then deleted slowly. On a crowded machine the rebuild overtook it, and once in three runs had not ended after 75 s.

The check that a rebuild has ended now also looks at spans whose move has not begun. Before, a node with more than 2,000 spans could delete its old store between two batches.

## Test

`data_that_was_set_aside_makes_way_for_the_rebuild`, which fails without the fix, and `a_newcomer_does_not_make_up_for_a_member_that_is_away`.

## Cost

On a disk that cannot hold both, the damaged store is gone before each group has three copies again, and freeing it in one go can hold up syncs. While one of its groups lacks those two copies, the disk can still fill, as that store may hold the last copy.

## Review

**Broken, and fixed.** At first it was enough that the other members ran. With a bad block in both of their copies, which both had found, the node deleted the group's last sound copy. Nor did it ask whether
one of them had missed writes, or still waited for the old disk. It now asks each group's members, at two or three calls for each group, and only while room is short.
`Admin.ExamineCopy` describes the metadata group's copy for that. Tests: `data_that_was_set_aside_is_kept_while_it_has_the_last_sound_copy`, which fails without the fix, and
`a_copy_that_is_behind_or_damaged_or_has_no_vote_does_not_count`.

The copies are described, not read. If both have damage that nobody has met yet, which makes three bad disks in one group, the old store is still deleted.
