# 144. A node deleted files of a disk that was mounted over its directory

**Status:** fixed.

**Found by** a tester of the core, on real processes.

## How it showed

Three of twelve nodes started on empty directories, since their mounts had failed. The mounts then succeeded while those processes ran. In 10 of 15 runs a node deleted tables of its real, sound disk.
At its next start it found that disk damaged, and set it aside. Once this struck two disks of the same groups. On all three it would have lost their data.

## Cause

The store took its lock and checked its identity once, and from then on went by path. After the mount, its open files were the interim store's, and every path led to the real one.
A compaction then deleted "its" old `000014.sst` there. A link that is changed, or a directory that is renamed, does the same.

## Fix

The store holds its directory open, and every path begins at that descriptor, as `/proc/self/fd/N` (`store/anchor.rs`). The state store and each lane of the log have their own, since each may be a mount point.
Their markers are checked behind those descriptors. A node that finds damage sets aside the very directory in which it found it.

So the node goes on with the directory on which it started, and the real disk is untouched until the next start. It does not stop by itself, since a wrong mount would then take a sound node down.

Two things still go by name. The audit log is only added to, and is reopened so that it can be rotated. A mount over `spool/` alone reaches only a cache, which every start discards.

## Test

`a_disk_that_is_mounted_over_a_running_node_is_left_alone` uses real nodes and a real mount, and fails without the fix.
`a_store_that_takes_the_place_of_an_open_one_is_left_alone` needs no privilege, and swaps the whole directory, the log, one lane and the state store in turn.

## Cost

A node needs `/proc`, and says so if it is missing. It holds five more descriptors. No format changed.
