# 358. Names of equal hash ended every listing, a note from the future hid later backups, and a node of 0.2 refused payments

**Status:** fixed. The tests are `accounts_of_one_hash_are_listed_in_pages_of_bounded_size`, `a_backup_from_the_future_hides_no_later_one` and `a_node_in_the_map_that_is_too_old_for_an_operation_is_passed_over`.

**Found by:** an independent test of the guards, and one of backups and upgrades.

## How it showed

After a client opened 18,000 accounts of one hash, their page had 4.4 MB, which gRPC refuses, and no token led past it.

After one `NoteBackup` with nanoseconds for microseconds, the status page showed that backup as the last for good.

With one node of 0.2 left running, payments failed as invalid in the groups that preferred it, though upgraded nodes led them.

## Cause

A page token was only a hash, so a page could not end among accounts that share one. A node kept the note with the greatest time, and checked none.

A node checks a request before it asks who leads. The Rust and Python clients took the old node's refusal for that of all.

## Fix

A page has at most 3,000 names, and its token then holds the last of them too. A note that is over a minute ahead is refused, and such a note that is already stored counts for nothing.

When a node does not know an operation, both clients try the group's next node. That refusal is final the third time in a row.

## Cost

A node still reads all the names of one hash for each of their pages. A node of 0.3.0 refuses the longer token. A backup from a machine whose clock is over a minute ahead may be missing from the status page.

The clients know the old node's refusal by its words, since 0.2 gives no other sign.
