# 790. The planner can fill a disk slightly beyond four fifths

**Status:** open, and not traced. Whether 0.3.1 has it is not known.

**Found by:** the property test `as_data_grows_no_disk_is_overfilled_and_the_moves_end`, once in about 15,300 cases. It draws 64 in each run, so about one run in 240 fails.

## How it shows

A move takes a disk to 83.4%, where the limit is 80%. Nothing is lost, and the disk still has room for writes.
The case has nine disks in three zones, 496 groups, a small newcomer, and two accounts that each take 20 to 30% of the largest disk.

## To repeat it

Add this line to `crates/core/placement/tests/proptest-regressions/space.txt`:

    cc b044011f6732e0624e99843a93813a8c3d357014806be399b2bb4ad328c211c5
