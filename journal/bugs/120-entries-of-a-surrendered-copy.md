# 120. A node that surrendered a copy can stay full if the group's leader then changes

**Status:** fixed.

**Found by** the reviewer of bug 47's fix, on real processes.

## How it showed

A full node [surrendered its copy](47-full-node-returns.md), and its leader was killed at once. In 4 runs of 9 the node did not get its room back within a minute, though every key was read rightly.
Of a disk of 256 MiB, up to 149 MiB were in three or four files that nothing would merge. In two of those runs the disk stayed full.

## Cause

A condemned replica took entries until it had one of its leader's term, so after an election it took all that it had missed. It applies none of them, and each checkpoint saved them all again, as one value.

Once the snapshot had come, that value was replaced only by the next checkpoint, which is not due until more has been written. The planner does not see that a small value hides a large one.
And a merge is passed over if its inputs are more than a third of what is free. By the same reading, such a checkpoint could be larger than what is free, and end the process. That was not seen.
A group that has no majority had its entries saved again and again in the same way.

## Fix

- **The replica.** A condemned replica takes no entry from a leader that has committed beyond the end of its log, since that leader's snapshot covers it (`member/repair.rs`). It refuses them and asks for the snapshot.
  It acknowledges nothing that it has not stored, so it counts toward no majority meanwhile. From any other leader it takes entries as before, since that one may need its help to commit them.
- **The checkpoint.** If a group's unapplied entries are over 64 KiB, each is saved under a key of its own, once, in one write with the group's record (`checkpoint/apart.rs`). So a checkpoint is hardly larger than the log that it
  replaces, which the reserve allows for, and its files have the usual size.
- **The room.** Those keys are deleted when they are needless, which the planner sees. A disk that is short of room looks for them each second, and does not wait for a checkpoint.

## Test

`a_condemned_member_takes_no_entries_that_a_new_leader_has_committed`, `a_full_disk_gets_back_the_room_of_entries_that_a_snapshot_has_replaced` and `checkpoints_write_each_entry_once_and_in_files_of_the_usual_size`.
`a_leader_that_is_destroyed_just_after_a_surrender_costs_no_write_and_no_room` stages it on real nodes. With the binary of 0b2396f, the group took no write for 55 s.

`a_condemned_leader_and_a_condemned_laggard_wait_quietly_for_the_third` is for a flaw in the first form of the fix, in which the laggard accepted that leader's probe and refused what followed, without end.
`a_restart_finds_the_entries_that_were_last_written_whatever_checkpoints_held` compares the new records with a model, through appends, overwrites, applies and restarts.

## Cost

The directory has format 7, which earlier builds refuse. Formats 5 and 6 are still opened. A value that an earlier build saved whole is taken apart by the next checkpoint, but its file is merged only once three times its size is free.

A new leader whose only follower is condemned and lags commits nothing until its snapshot has arrived. Before, it could commit its first entry, and nothing after that.

## Review

Three real nodes took writes of up to 180 KB under 0b2396f, twice, and under 7c70588, twice. All were killed with writes in flight, started with this build, and killed again within 1.5 s.
Then for a minute nodes were paused, copies were condemned (99 in all), one, two or all nodes were killed just after that, and disks were made short of room.
Each of 13,000 writes read its keys back rightly, the exports matched, all copies ended equal, and no directory was set aside. It was not looked at how many of the old checkpoints held unapplied entries.
