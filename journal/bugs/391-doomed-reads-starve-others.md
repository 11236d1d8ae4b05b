# 391. Reads of a stopped group starved a node's other reads of several accounts

**Status:** fixed. The test is `reads_that_need_a_stopped_group_do_not_queue_ahead_of_others`.

**Found by:** an independent test of the fixes, before they were released.

## How it showed

Beside 60 scans a second that each needed a group without a majority, 80 of 81 reads of sound accounts expired.

## Cause

Since the fix of bug 340, reads queue for memory, and each of those kept its share for half a second.

## Fix

Such a read gets `BUSY` at once if half of that memory is taken. A node knows that a group has stopped only if it watches its nodes.

## Cost

None.
