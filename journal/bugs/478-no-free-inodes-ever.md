# 478. A file system that never has a free inode counted as full

**Status:** fixed, before it was released. The test is `inodes_count_only_where_some_have_been_free`.

**Found by:** reading the fix of [bug 410](410-inodes-run-out.md).

## How it showed

It was not seen. A file system that makes inodes on demand may report its files as the total, and none as free. [Ceph's own client did](https://github.com/ceph/ceph/pull/23323).
A node there would have refused every write. ext4, tmpfs and ramfs were looked at, and do not.

## Cause

Only a total of 0 was taken to mean that there is no limit.

## Fix

Inodes count only once a disk has reported a free one.

## Cost

None. A node whose disk really has none at its start cannot make the files that it needs to start.
