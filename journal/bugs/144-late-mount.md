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

## Review

A tester could not break it, on real processes. The first reproduction held in 3 runs of 3.

In 24 more rounds under load, a disk was mounted over a running node, over one that was starting or setting damage aside, and over `log/`, one lane or `state/` alone, or was lazily unmounted.
No disk changed that the node had not started on, and every counter was right after about 160,000 writes. A changed link and a renamed directory did no harm either.
Directories of 7c70588 and 0b2396f open. So does one of a process that is not root and may not read `/proc/self/fd` by its mode, or that has its own process ids. Without `/proc` the node says so.

One node's live spool was mounted over another's while a third lagged. Both warned, the laggard caught up, and all 4,000 values were right.
The audit log was left out of these comparisons. By reading, its lines follow the name: to the disk that was mounted, or nowhere while a renamed directory is missing.
