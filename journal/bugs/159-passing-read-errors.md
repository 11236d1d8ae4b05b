# 159. A second of read errors on three disks stopped a group until a restart

**Status:** fixed.

**Found by:** a tester of the disks, on real processes.

## How it showed

The block devices of all three nodes failed their reads for one second, as shared storage may. A minute later all eight groups still refused everything, though every copy was sound and could be read.
Nothing was lost, and a restart of any node mended it.

## Cause

One failed read condemns a copy, without a look at the others. The leader did that and handed over, and so did the next two. Only a replacement or a restart lifted the mark, and no copy was left to make a replacement from.

## Fix

A node looks at each copy that is out of service for a failed read alone (`node/scrub/reread.rs`). If no other voter shows a sound copy that has come as far, it reads its own in full, and if that succeeds it has the replica resume.
The applier has kept the entries that did not reach the store. It lifts the mark between two runs, and applies them. A leader that resumes stands down, as after a restart.
A read that fails while a snapshot is being sent now sets the same mark. A verdict, stored or not, is never lifted in this way.

This trusts a copy no further than a restart did, which also forgets a failed read.

## Test

`a_group_whose_three_copies_could_not_be_read_serves_again_once_they_can` on real processes. In the core: `a_group_with_no_readable_copy_goes_on_from_any_that_can_be_read_again`,
`a_copy_with_a_verdict_on_it_is_not_resumed` and `a_copy_that_is_condemned_by_late_news_can_be_resumed_again`. The simulator does not resume copies.

## Cost

The first look comes after a second or two, and the wait then doubles up to 30 s. So a group may stay down for about as long again as the fault lasted, up to that, and for the reading of one copy.
A bad copy that none can replace is read up to its bad block every 30 s, at the pace of a backup. A condemned copy's applier holds the entries that it has missed in memory, outside the budget, until it is replaced or resumed.

## Review

No fault was found. The first case now passes. Then reads failed on all nodes at once, again and again, for up to a second, between kills and pauses, while every answer was checked against an exact model.

- With errors from the block devices, and power cuts: 23,000 writes and 23 resumptions. Most such errors end the node instead, as they also strike flushes and merges.
- With errors only in the threads that apply and send, on four nodes with moves: 42,000 writes, 23,000 additions with request ids, and 744 resumptions.

No answer was wrong, each addition counted once, and all copies ended equal to the model. Every group served again within 6 s. The test on real processes passed six times of six on a crowded machine.
