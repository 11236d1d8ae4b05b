# 475. A backlog of large changes settled at once, and ended every node of its group

**Status:** fixed, from cluster version 10 on. The tests are `large_values_leave_the_backlog_only_in_entries_that_were_counted_for_them` and `deletes_that_have_waited_for_an_intent_settle_only_as_each_disk_has_room`.

**Found by:** reading. It was then shown on real nodes.

## How it showed

A payment stayed undecided while two nodes of its home were paused. Meanwhile 2,400 values of 64 KB were deleted in its other group, whose three disks were then left with 80 MiB each.
When the payment ended, those nodes went from 125 MiB to between 364 and 401, with `--memory 256MiB`. All three ran out of disk, and exited with 74.

## Cause

Changes wait in a backlog while an intent could come before them. Settling stores each again in history, with all that it has replaced. Nobody counted that. An entry took up to 1,024 changes, whatever they had replaced, and
the prunes that take the rest pass every check for room.

## Fix

A record of the backlog says in its key how much its changes move, and an entry takes only as much as it was counted for, and 32 KiB more. For the rest the leader proposes entries of about 4 MiB, one at a time, whose growth says so.
They wait for memory and disk on the leader and on each follower, and may go down to a quarter of the reserve. While a voter's disk is full, such entries settle small changes too.

Two such runs then peaked at 158 and 162 MiB. No node exited, and the trial balance held.

## Cost

Large changes that have had to wait may take another round trip to reach statements and the feed. While no majority has headroom they wait for room ([bug 481](481-settling-blocks-the-log.md)).
Records that were stored before version 10 say nothing of what they move, and settle as they did.
