# 47. A full node that had been away could never be emptied

**Status:** fixed in part.

## How it showed

A full node was stopped while the others took 120 MiB. Once it was back, deleting every key freed nothing on it, and its groups refused new data for good.

## Cause

It took the entries that it had missed until it had no room for more, and the deletes lay behind those. It also refused all snapshots.

## Fix

A leader tries a snapshot each third time that a follower with a full disk fails to answer. A full disk takes one that replaces a copy, within half of what is
free above a quarter of its reserve. The old copy is then cleaned up. A snapshot that a full disk refused is not resumed, since a later one may be smaller.
A node that has no room even for deletes shows as `slow`, and hands its groups over.

## What is left

A group whose snapshot is still too large after the deletes must be moved away. That is over about 5 MiB on the smallest disk, and 512 MiB on the largest.
The replica would have to give up its copy first, which was not tried.

## Test

`a_full_node_that_has_missed_more_than_it_can_hold_is_emptied_by_deletes`, `a_follower_with_no_room_for_what_it_missed_gets_a_snapshot_of_what_is_left`,
`a_node_with_no_room_even_for_deletes_lets_others_lead`.

## Cost

While such a node stays full, each group in which it lags begins a snapshot every few seconds, at the governed rate.

## Review

The reproduction held. The test had been narrowed from all groups to one, so its first form is back as `a_full_node_that_lags_in_every_group_is_emptied_by_deletes`.
That form also passes at 7c70588, so it is the narrow one that shows this bug.

With all three disks full, 15 s of writes caused no handover. With no room even for deletes on any, two nodes handed their groups to the third, and 40 of 8,880 deletes had an unknown outcome. All went on once there was room.
