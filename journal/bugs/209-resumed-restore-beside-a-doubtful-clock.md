# 209. An interrupted restore could not be finished beside a node that had been cut off since it started

**Status:** fixed.

**Found by** a tester of [bug 206's fix](206-restore-beside-a-doubtful-clock.md), on real processes.

## How it showed

One node of three was restarted and reached no peer, though the command reached it. A restore was killed and run again. It failed after 130 s, even with `--no-wait`, and blamed that node's clock, which was right.
670c927 did the same. With that node stopped, it succeeded.

## Cause

A restore that takes over asks each node whether the earlier command's deadlines have passed. A node that doubts its clock says that it is busy, and that counted as a no. Bug 206's fix had mended only the other wait.

## Fix

A busy node is waited out for 65 s here too (`backup/claim.rs`). One that accepts the deadline, or refuses it as too far ahead, is awaited as before.

## Test

`an_interrupted_restore_is_finished_beside_a_node_that_has_been_cut_off_since_it_started`. It fails without the fix. On real processes the restore now succeeds, and the cluster exports what was backed up.

## Cost

Such a restore waits 65 s, and so does its test. The wait of bug 206 may follow. A node that doubts a clock which is over a minute behind is now passed over, like one that does not answer.
Each group's epoch still refuses the earlier command's writes. No format changed.

## Review

Another tester read the fix, and reran the case on real processes. The restore succeeded after about 65 s, and the cluster exported what was backed up. Nothing was found. A wrong clock on the busy node was not tried.
