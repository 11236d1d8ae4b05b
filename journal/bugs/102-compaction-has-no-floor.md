# 102. A compaction could take the last of the disk, and end the process

**Status:** fixed.

**Found by:** the review of commit 7c70588, as a suspect. A developer then reproduced it.

## How it showed

Under bursts, the free space of a small disk was seen to dip to 11 to 15 MiB. In the test below, the process exits with "No space left on device".

## Cause

A step was sized by what was free when it began. Nothing stopped it if writes, or another program, then took that room.

## Fix

A step stops once less is free than three eighths of the reserve, which is what the entries that have been taken count on (`state/compaction/steering.rs`). Its output is deleted, and the merge goes on in smaller steps.
A step that begins with less than twice that may use half of what is free, since it may be all that can empty the disk.

RocksDB deletes the output of a failed step only if no earlier step is still running. So the store now waits for those, and has it look again.

## Test

`a_merge_gives_up_its_step_when_the_room_for_that_has_gone`. It fails without the fix.

## Cost

The work of a step that is stopped is done again. Free space is looked at only every 20 ms, and less often while much is free, so a program that takes all of it at once can still end the node.

## Review

The floor does not keep a purge or a merge from ending. A step may always use half of what is free, a merge's inputs are at most a third of that, and a file of data is about a 256th of the reserve.
That was settled by reading, and the reproduction of bug 47 emptied a full disk three times of three. One kind of file was far larger, and was never merged on a full disk, with or without the floor:
see [bug 120](120-entries-of-a-surrendered-copy.md).

The ignored test `a_disk_of_8_gib_takes_6_and_has_it_overwritten_twice` was run once, in memory, on a machine with five to ten times as many busy threads as cores. **It failed.** The first 6 GiB went in without a refusal.
Early in the first overwrite the disk became full, and then stayed so for the test's limit of 55 s. The log showed no step that the floor had stopped. That proved to be [bug 132](132-merge-frees-nothing.md).
