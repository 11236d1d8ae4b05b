# 294. After an I/O error on the latest folder, `restore` took the backup before it

**Status:** fixed. The test is `a_folder_that_cannot_be_read_is_not_passed_over`.

**Found by:** an independent test of backups, on b7620627.

## How it showed

`stat` of the latest folder gave EIO. `--verify` and `restore` exited 0 with the one before.

## Cause

`is_dir` is false after any error, and for a link to a disk that is not mounted.

## Fix

A name is left out only if it is known to be no folder. Reading the backup then succeeds, or gives the error.

Every `is_dir`, `exists`, `ok` and default in the backup's, the store's and the certificates' files was listed. Four more took an error for absence, and no longer do:
recording an heir, removing an earlier log's lane, deleting a spool's file, and looking for a certificate before making one.
One stays on purpose: of a bucket prefix's two spellings, one whose listing is forbidden counts as empty, since a policy may name either alone.

## Cost

None.
