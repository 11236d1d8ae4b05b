# 48. A bulk load overran a small disk's reserve

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

In one run of six, a load with 2,700 large writes in flight took three disks of 512 MiB to nothing. The nodes exited, and could not start again.

## Cause

By reading: what was in flight was bounded by memory alone, and room was checked only before a request queued.

## Fix

Ten times a second the node learns its *headroom*: the free space above 3/8 of the reserve, less the write buffer. The entries that were unapplied then, and all that it has taken since, count against that.
A leader proposes new data up to an eighth of it, and deletes or a lone small write up to a quarter. A follower takes entries up to a third.
Whether a voter's disk is full is asked again as a write is proposed.

The load then stopped no node in six runs, which proves little. In two of them, on a crowded machine, a disk still fell to about 15 MiB for a moment. The
suspect is compaction, whose steps take a share of whatever is free and are not counted here.

## Test

`a_write_that_has_waited_is_refused_if_a_disk_has_filled_meanwhile`, `large_replies_are_stored_only_as_far_as_the_leader_has_room`,
`a_follower_takes_only_the_entries_whose_replies_it_has_room_for`.

## Cost

Near the reserve, a burst gets `BUSY` before the disk is full. A disk of 512 MiB then takes 4 to 7 MiB in a tenth of a second.

## Review

The reproduction held, and no node exited under the loads of [bug 1](01-stored-replies.md#review). But disks of 192 MiB fell to between 11 and 14 MiB for a moment, and before followers were held to a third, one of 256 MiB fell to 3.
The space was in `state/`, and was soon given back. Steps of compaction leave no room for a flush that runs beside them, so by reading such a flush could still fail. That was not seen.
