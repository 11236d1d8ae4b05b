# 151. After two failed mounts, `status` gave a count that was about to rise, and then named no way out

**Status:** fixed.

**Found by:** a tester of the operator's tools, on real processes, once in 15 runs.

## How it showed

Two nodes of three came up on empty directories. `status` said that no group had a majority on provisional disks, so both old disks were put back, as the manual allows. By then the interim disks held the majority.
Every group stopped, and `status` said only to keep those disks. Nothing was lost.

## Cause

The count went by the map alone. The map does not know of an interim disk whose node is still starting, nor that a move has ended until that is reported. The run does not show which of the two it met.

Afterwards no replica waited for a disk. The old disks were fenced, and only the metadata group, which was on the interim disks too, could have let them in.

## Fix

- `status` also says how many more groups may have such a majority at any moment: those in which most members are provisional or not running. [The manual](../../docs/operating/recover.md#failed-mounts) has the disks put back together only if there are none of either kind.
- If most of a group's members are on disks that their nodes no longer run on, `status` names those disks, and says to start the nodes on them again.

## Test

`status_warns_of_a_second_interim_disk_and_names_the_way_out_if_both_are_removed` fails without the fix. It also takes that way out, and finds the last write.

## Cost

The old disks are more often put back one at a time.

## Review

The change was read, and its test, which uses real nodes, passed five runs of five on a crowded machine. No other staging was tried.

A later tester failed two or three mounts on three to five real nodes under load, and put the disks back as the manual said, at random moments, about 25 times. No write was found lost, but **the manual's steps had two gaps.**
While groups move to the second interim disk of three nodes, putting back the disk that failed first stops them, and the steps go round in a circle until the other is put back first. That is [bug 178](178-advice-goes-round.md).
And while any group was moving, `cluster wait` said only that, and named neither the groups that could not serve nor the disk that they awaited. That is [bug 179](179-wait-hides-stopped-groups.md).
