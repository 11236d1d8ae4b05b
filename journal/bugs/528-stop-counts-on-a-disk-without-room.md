# 528. `safe-to-stop` counted on a disk that took no entries

**Status:** fixed. The test is `no_stop_is_safe_that_leaves_a_group_to_a_disk_that_takes_nothing`.

**Found by:** reading, in an independent test of the operator's tools.

## How it showed

Another program had used up one node's reserve. The command approved a stop of a second node, whose groups then needed the first for deletes too.

## Cause

The copies of idle groups had caught up, and the census did not ask whether they could take another entry.

## Fix

A node that has too little headroom to lead counts as strained, so none of its copies counts for a stop.
A disk that is merely full still does. It takes deletes and elections, and disks that fill together must be restarted in turn to be enlarged.

## Cost

None.
