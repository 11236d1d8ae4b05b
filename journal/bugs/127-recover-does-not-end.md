# 127. `recover` does not end, after two disks are destroyed while groups move

**Status:** open.

## How it showed

In seed 9000003165 of the simulator, two disks were destroyed while several groups were moving, the metadata group among them. For two minutes `recover` gave no order, and said that two groups were not revived. It did not claim success.

## Cause

Not known.

## Fix

Not tried yet.

## Test

`recover_ends_though_its_groups_were_moving` in `sim/tests/open_bugs.rs`, which is expected to fail.

## Cost

None yet.
