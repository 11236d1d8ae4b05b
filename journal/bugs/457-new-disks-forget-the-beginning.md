# 457. After every disk was replaced, the time before an upgrade from 0.2 was answered wrongly

**Status:** fixed. The tests are `the_time_before_an_upgrade_is_too_old_after_every_disk_was_replaced` and `new_disks_show_the_older_data_even_if_every_group_has_changes`.

**Found by:** an independent test of the fixes, before they were released.

## How it showed

A cluster came from 0.2, and was still at version 9. Each disk was replaced in turn, and then all nodes restarted. History began at 0, and a statement and `export --at` gave 2 where the value had been 1.

## Cause

At version 9 the beginning is not stored, so each start [derives it](../139-where-history-begins.md) from the heads, logs and copies.
Until the state store flushes, only the log says that a snapshot has become a group's copy, and only the log has its head. The search left those heads out. So a disk that snapshots had just filled seemed to hold nothing but the later entries.

## Fix

The search takes in those heads too. It also waits until the replicas have installed those snapshots again, since it must read a copy to find older data in a group that has changes.

## Cost

None in format or protocol, or for writes. If a node starts with such a snapshot, its statements, cuts and feed wait until that replica is loaded, and are told to retry if that takes long.
If the replica is removed just then, they wait 10 s more. As during the search itself, the node's part of `Now` does not report the beginning meanwhile.
The limits in 139 remain, among them that a node reads only 16 MiB.
