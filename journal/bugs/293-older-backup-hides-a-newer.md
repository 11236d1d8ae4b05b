# 293. A slow backup was listed after a newer one, so `restore` lacked payments

**Status:** fixed. The tests are `the_latest_backup_is_that_of_the_latest_cut_whatever_its_id` and `backups_that_overlap_have_their_ids_in_the_order_of_their_cuts`.

**Found by:** an independent test of backups, on b7620627.

## How it showed

Two backups overlapped, and one listing of the first was slow. Both exited 0. The first got the later id, and `restore` gave a balance of 200 where the other backup had 300.

## Cause

The time of the cut was chosen before the series was listed, and "latest" went by id alone.

## Fix

A backup lists the series, then chooses its cut, then writes its plan, and then looks again. If a backup that has appeared meanwhile is on one side by id and on the other by time,
it takes a new id and a new cut. So deleting the folders before a full backup deletes no later cut.

For series that 0.3.0 wrote, `restore` and `--verify` read the earlier plans and take the latest cut of the last cluster. A plan that cannot be read leaves that in doubt, and they fail.
That alone would let one damaged old plan block every later restore. So a new plan says that it is in order, and the search ends there.

## Cost

A field in the plan, which 0.3.0 ignores. Backups that overlap may leave a plan without a backup.
