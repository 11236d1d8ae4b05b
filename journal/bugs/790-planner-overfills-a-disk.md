# 790. The planner can fill a disk slightly beyond four fifths

**Status:** fixed in 0.4.0.

**Found by:** the property test `as_data_grows_no_disk_is_overfilled_and_the_moves_end`, once in about 15,300 cases. It draws 64 in each run, so about one run in 240 failed.

## How it showed

A move took a disk to 83.4%, where the limit is 80%. Nothing was lost, and the disk still had room for writes.
The case has nine disks in three zones, 496 groups, a small newcomer, and two accounts that each take 20 to 30% of the largest disk.

## Cause

The planner adds a large account to a disk's last report if the account has arrived since. It took that to be possible only if the disk had more replicas than it had reported.
But if other replicas left meanwhile, the count was no higher. The planner then forgot the first account, and sent a second.

## Fix

An account that is placed on a disk, and is too large to be missing from its report, counts against the disk's room whatever the count is. It does not make the disk give up replicas, since it may only be smaller there.

## Test

The case is saved in `crates/core/placement/tests/proptest-regressions/space.txt`. The test is unchanged. After the fix it passed 2191 runs, each of 64 new cases.

## Cost

An account that is under a hundredth of one disk, and larger on another, is counted twice on the first. That disk then takes slightly fewer replicas.
