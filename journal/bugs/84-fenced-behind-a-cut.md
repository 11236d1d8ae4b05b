# 84. A group waits for a fenced member that is running, behind one cut link

**Status:** open.

## How it showed

In seed 23296 of the simulator, one of a group's three running members was fenced, and cut off from one other node. The other two elected nobody in the 30 s that were watched.
Of the first 160,000 seeds, 123789 and 154232 fail with the same message. They have not been traced, and may have other causes.

## Cause

Not confirmed. One of the two had restarted, and only the fenced member seems to reach its vote floor. That member was not let in again while the cut lasted. It may be what is left of [bug 41](41-fence-stops-a-majority.md).

## Fix

Not tried yet.

## Test

`a_fenced_member_that_holds_the_last_entry_is_let_in_behind_a_cut`, which is expected to fail.

## Cost

None yet.
