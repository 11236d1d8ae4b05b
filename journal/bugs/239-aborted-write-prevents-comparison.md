# 239. An aborted write let a follower's damaged copy into the next backup, uncompared

**Status:** fixed.

**Found by:** a tester of the operator's tools, on real processes.

## How it showed

One value was damaged on a follower. Before each backup, a write to another account of the group was aborted. With all nodes up, four backups restored 100, 101, 100 and 101. Those of 670c927 were right.

## Cause

The follower was asked since the version was the same. But two readings were compared only if the latest deadline of any write was the same too, and an aborted write raises that. So the follower's reading passed for new data.

## Fix

A history is a version and its time, and nothing else (`backup/copies.rs`). A group that is unchanged still gets its present deadline in the index, so `restore` waits as long as before.
The whole rule is in [bug 237](237-sound-copies-count-as-behind.md).

## Test

`an_aborted_write_does_not_keep_copies_from_being_compared` fails without the fix. The tester's script failed before it, and passes with it.

## Cost

None. A group that has had only aborted writes is no longer stored again.

## Review

The fix held, and its test on real processes fails with the program of 401f03b1. [Bug 237](237-sound-copies-count-as-behind.md#review) says what was tried.
