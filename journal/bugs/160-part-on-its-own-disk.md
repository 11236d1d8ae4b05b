# 160. A node never saw the disk of `state/` or `log/` fill, if that was a disk of its own

**Status:** fixed.

**Found by:** a tester of the disks, on real processes.

## How it showed

With `state/` on a small disk of its own, plain writes made all three nodes exit with code 74, and they exited again at every start. So nothing could be read or deleted. No data was lost.

## Cause

Each part of the directory may be a mount point or a link. But the free space, the capacity that sets the reserve, and the trial of direct I/O were all asked of the top directory.

## Fix

The node watches every file system that holds the top directory, the state store or a lane of the log, and goes by the one with the least free. The smallest sets the reserve and the other sizes. Direct I/O is tried in `state/`, where it is used.

## Test

`a_store_is_full_when_the_disk_of_any_part_is`, for `state/`, `log/` and one lane.

## Cost

None on one disk. Beside a small disk for the log, a large one for the state store gets the small one's reserve, checkpoints and spool, and compaction goes by the small one's free space.

## Review

The first case now passes, and so does the same with `log/` apart: the nodes refuse writes and stay up.

By reading, the cost can be large. The size of a table follows the reserve, so a log's disk of 16 GiB gives tables of 3 MiB, where the state store's own disk might give 32.
A large store then needs ten times the descriptors, and counts as full if it lacks them. That was not tried.
