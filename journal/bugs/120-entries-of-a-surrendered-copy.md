# 120. A node that surrendered a copy can stay full if the group's leader then changes

**Status:** open. It costs service, and lost no data.

## How it showed

A full node [surrendered its copy](47-full-node-returns.md), and its leader was killed at once. In 4 runs of 9 the node did not get its room back within a minute, though every key was read rightly.
Of a disk of 256 MiB, up to 149 MiB were in three or four files that nothing would merge. In two of those runs the disk stayed full.

## Cause

A condemned replica takes entries until it has one of its leader's term, so after an election it takes all that it has missed. It applies none of them, and each checkpoint saves them all again, as one value.

Once the snapshot has come, that value is replaced only by the next checkpoint, which is not due until more has been written. The planner does not see that a small value hides a large one.
And a merge is passed over if its inputs are more than a third of what is free. By the same reading, such a checkpoint could be larger than what is free, and end the process. That was not seen.

## What was tried

Nothing yet. To undo the surrender would leave such a node full every time. The likeliest fix is in `member/repair.rs`: a condemned replica needs no entry from a leader that has committed beyond
the end of its log, since any snapshot of that leader covers it.

## Test

`a_full_disk_gets_back_the_room_of_entries_that_a_snapshot_has_replaced` shows the store's part, and is expected to fail.
