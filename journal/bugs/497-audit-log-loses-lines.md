# 497. The audit log needed leave to be read, and dropped lines while its disk stalled

**Status:** fixed. The tests are `the_audit_log_need_not_be_readable` and `what_a_stalled_audit_log_has_no_room_for_goes_to_the_console`.

**Found by:** two independent tests, of the fixes and of the guards.

## How it showed

A file that the node could only write got no lines, though it did with 0.3.0. By reading, lines beyond the 128,000 that may wait for the disk were dropped without a word.

## Cause

The fix of bug 450 opened the file for reading too, to see whether its last line was whole. Nothing looked at the queue's count of dropped lines.

## Fix

The last byte is read only if that is allowed. A line that finds no room goes to standard error, as those of a full disk do.

## Cost

In a file that cannot be read, half a line still spoils the next. If standard error is stalled too, lines are dropped and counted there. Commands never wait for either, since they may be what relieves the disk.
