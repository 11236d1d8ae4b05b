# 358. Names of equal hash ended every listing, and a note from the future hid later backups

**Status:** fixed. The tests are `accounts_of_one_hash_are_listed_in_pages_of_bounded_size` and `a_backup_from_the_future_hides_no_later_one`.

**Found by:** an independent test of the guards.

## How it showed

After a client opened 18,000 accounts of one hash, their page had 4.4 MB, which gRPC refuses, and no token led past it.

After one `NoteBackup` with nanoseconds for microseconds, the status page showed that backup as the last for good.

## Cause

A page token was only a hash, so a page could not end among accounts that share one. A node kept the note with the greatest time, and checked none.

## Fix

A page has at most 3,000 names, and its token then holds the last of them too. A note that is over a minute ahead is refused, and such a note that is already stored counts for nothing.

## Cost

A node still reads all the names of one hash for each of their pages. A node of 0.3.0 refuses the longer token. A backup from a machine whose clock is over a minute ahead may be missing from the status page.
