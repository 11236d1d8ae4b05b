# 83. The metadata group swapped an absent voter for a newcomer that was only slow

**Status:** fixed.

**Found by:** the simulator.

## How it showed

Seeds 13762 and 19265 of the simulator ended with the metadata group stopped. In the one that was traced, a newcomer's snapshot was held up for 2 s, its move ended all the same, and the leader's disk was then lost.

## Cause

[The fix of bug 52](52-silent-metadata-newcomer.md) promoted any newcomer that was present and did not catch up. A voter that has no copy cannot vote, so the group had two copies while the map showed three.

## Fix

A heartbeat now says whether its node still awaits another disk's answer after a restart. Only such a newcomer is promoted without its copy, since it may never catch up otherwise. One that is only slow is waited for, as it was before.

## Test

`a_newcomer_that_is_only_slow_takes_no_absent_voters_place_in_the_metadata_group` fails without the fix. Both seeds pass.

## Cost

One byte in each heartbeat. The cost that bug 52 records remains for a newcomer that has restarted.

## Review

A second reader reran both stagings of bug 52 with real processes, once each, and they held.
So did 288 variations in the simulator: four nodes or five, each old voter dead, paused or cut off, and a starved newcomer that restarted once or four times, up to 12 s later. In each the move ended, and the absent node was fenced.
`a_slow_newcomer_to_the_metadata_group_that_restarts_late_holds_up_no_fence` keeps some like them, and fails if the leader ignores what the heartbeat says.

The heartbeat speaks for the whole node. So, by the code, a restarted newcomer that waits only in a data group counts as waiting too.
