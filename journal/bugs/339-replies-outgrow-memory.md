# 339. Small writes with large replies take a node past `--memory`

**Status:** fixed. The tests are `small_writes_with_large_replies_stay_within_memory`, `one_that_waits_to_be_proposed_counts_already` and `a_follower_of_many_leaders_takes_one_only_when_it_has_stored_the_last`.

**Found by:** a rerun of the reproduction of bug 1, on b7620627.

## How it showed

A burst of 1,200 writes that each read 960 KiB took a leader with 256 MiB to 294. 167 of them ended as `OUTCOME_UNKNOWN`.

## Cause

An oversized write was judged as it was queued again, and counted only once it was proposed. In between it waits up to half a second for a bulk slot, and all that came meanwhile found the same room.
So the fix of bug 1 rested on timing, and its own notes call the margin thin. Which change of the write path tipped it was not bisected.

No test failed because none looked. `small_writes_with_large_replies_stop_no_node` is about disks: its nodes have 1 GiB, and it never reads their memory. The core's tests set no bulk rate, so nothing waits in them.
Only the reproduction measured memory, and it was in no suite. It takes a sharp burst: as separate calls to 60 groups, as many writes left the old code at 119 MiB.

## Fix

The check and the charge are one step, and the charge lasts until the write is proposed or refused. A follower takes an oversized entry only while those that it holds of other leaders leave the same room.
See [the options](../147-oversized-writes-and-erasure.md). The burst now leaves the nodes at 104 MiB.

## Cost

More of a burst gets `BUSY`. With 256 MiB, 4 of those 1,200 are done at the first try, where 51 were, and the others are refused within half a second. A quiet write has a few more branches.
