# 04. After `recover`, a destroyed disk that returned overwrote the map, or ran on

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

One old machine got its power back. The live nodes took its map, and deleted their replicas. Or the nodes that had been declared destroyed were only frozen, and went on as a second ledger with every link in order.

## Cause

A map is known only by its version, and the revived metadata group counted on from the survivors' version, which the lost members had passed. A note named no disk, so any later version was fetched from anyone.

## Fix

Before the metadata group is revived, the agreed map leaps at least 2^30 versions ahead ([the design](../32-forced-recovery.md)). Every note names its sender's disk. One from a destroyed disk is ignored, and answered with that word. The disk stores it, exits, and never starts again.
A node whose disk a later map does not know exits too, and keeps its data.

## Test

`destroyed_disks_that_return_with_a_later_map_stop_and_change_nothing`, `a_disk_that_a_recovered_map_does_not_know_stops_and_keeps_its_own`, and the seeds with disasters. The model finds both forms without the fix, and holds with it.

## Cost

Each note is up to 11 bytes longer, in protocol 5. After a leap, versions have 13 digits, and a new replica's id takes 9 bytes where it took about 4. With the metadata group lost, `recover` needs every node to run or be declared destroyed, even one that holds nothing.
Destroyed disks that reach only each other still cannot know.

## Review

Its reproductions held. In about 90 random disasters with real processes, on three to seven nodes under load, 43 destroyed disks were started again. Each exited, and changed nothing.
Five runs began on directories that 7c70588 had revived, and held. `recover` was given to an old copy by mistake in four ways: the real nodes exited, and served their latest writes once the copy was stopped.
