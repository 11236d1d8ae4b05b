# 45. Data that was set aside filled the disk, so the rebuild never ended

**Status:** fixed.

## How it showed

A node whose disk was 55% full found damage at start-up. It was rebuilt only in part, and 18 of 32 groups refused writes for good.

## Cause

The old store was deleted only after the rebuild, and the rebuild needed its space.

## Fix

If the rebuild would leave room short, or room is short already, the old store is deleted at once when every group that still lists it has a majority of its other members running (`coordinator/old_disks.rs`).
Until then it is kept, and the log says why. A first version waited until room was short and then deleted slowly. On a crowded machine the rebuild overtook it, and once in three runs had not ended after 75 s.

The check that a rebuild has ended now also looks at spans whose move has not begun. Before, a node with more than 2,000 spans could delete its old store between two batches.

## Test

`data_that_was_set_aside_makes_way_for_the_rebuild`, which fails without the fix, and `a_newcomer_does_not_make_up_for_a_member_that_is_away`.

## Cost

On a disk that cannot hold both, the damaged store is gone before each group has three copies again, and freeing it in one go can hold up syncs. While one of its groups lacks that majority, the disk can still fill, as that store may hold the last copy.
