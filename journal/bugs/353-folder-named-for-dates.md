# 353. A folder that was named for a span of dates passed for a partial backup

**Status:** fixed. The test is `a_folder_that_is_named_for_dates_is_no_backup_but_an_emptied_backup_is`.

**Found by:** an independent test, on b7620627.

## How it showed

With a folder such as `20260101-20260131` beside the backups, `restore` failed.

## Cause

That name has the shape of an id.

## Fix

Such a folder is a backup if it has a plan or a manifest, or if its number follows from the backups before it or is too low for a date.
Going by contents alone would have been simpler, but a latest backup whose files were lost would then be passed over in silence.

## Cost

Two more requests for each such folder.
