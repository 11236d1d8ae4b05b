# 270. A log with frequent checkpoints kept more spare files than it could use

**Status:** fixed.

**Found by:** a run of CI.

## How it showed

`the_disk_stays_bounded_under_endless_overwrites` failed: its log did not come under 4 MiB within a minute. On a crowded machine it then failed in 10 runs of 120.

## Cause

Each lane kept four spare files, which is what a node's checkpoint can free there. This test's store makes a checkpoint after two files where a node does after eight, and it kept four all the same.
So its three lanes never came under 15 files, or 3.75 MiB. Beside those, the log engine keeps a file in each lane for the commits that it rewrites in a purge, and frees that only once it is full.
In the failed runs those three held up to 0.63 MiB. The test passed only when they happened to be nearly empty together. The log did not grow.

## Fix

The number of spares follows from the options: as many as a checkpoint frees in a lane, and at most four (`store/src/log/spares.rs`). The test is unchanged.

## Test

`a_lane_keeps_no_more_spares_than_a_checkpoint_frees`. The test that had failed then passed 96 runs of 96, in 11 s at most. Beside those, the old build failed 2 of 24.

## Cost

None. A node's options still give four, so no node was affected, and none changes.

## Review

A tester read the change, and found nothing wrong. A node has three lanes and eight files to a checkpoint on any size of disk, which gives four spares as before. The new test passed 20 runs of 20. The test that had failed was not run again.
