# 206. `restore` failed beside a node that had been cut off since it started

**Status:** fixed. It was in no release.

**Found by** a tester of [bug 181's fix](181-restore-goes-by-its-own-clock.md), on real processes.

## How it showed

One node of three was restarted and reached no peer, though the command reached it. All clocks were right. The restore failed after 130 s, with its data in place, and blamed that node's clock. 670c927 succeeded.

## Cause

A node that has yet to compare its clock says that it is busy where it would say that a deadline has passed. The command took that for a deadline that had not.

## Fix

That answer is treated like a deadline that is too far ahead (`backup/clocks.rs`). It is waited out for 65 s, by which time every sender has given up. A node that accepts the deadline is still awaited.

## Test

`a_restore_succeeds_beside_a_node_that_has_been_cut_off_since_it_started`. It fails without the fix. On real processes the restore now succeeds, and no write that was sent again ran twice.

## Cost

Such a restore waits 65 s, and so does its test. No format changed.

## Review

The wait is bounded by reading, and its test passed at a load of 700 on 32 cores. **The other wait of a restore had the same fault, which is mended:** [bug 209](209-resumed-restore-beside-a-doubtful-clock.md).
