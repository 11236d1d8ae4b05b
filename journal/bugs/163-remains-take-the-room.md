# 163. Snapshots that gave way on a full disk took its room as fast as it came back

**Status:** fixed.

**Found by:** a tester of bug 98's fix, on real processes.

## How it showed

Node 2 had 380 MiB in 60 groups on a disk of 700. It was paused until it needed snapshots. Then node 3 was killed, and node 2 woke. Half of the groups got their snapshots, and the disk was full.
In five runs of five no group took a write for as long as was watched, which was 65 to 85 s. Three were watched for 30 s more after node 3 had come back, with no change. No data was lost.
One of the five was with caveats switched off, so shelved copies were not the cause. The machine was crowded, and on a quiet one it got out by itself.
With 0b2396f three runs got out after 10 to 35 s. With the cleanup threads on a core of busy loops, neither that build nor the later one got out within a minute.

## Cause

A snapshot that does not fit leaves what it has written to cleanup, and its leader tries again within seconds. Cleanup gives room back a file at a time. Each attempt took some of that, and gave way in its turn.
So 250 MiB stayed taken by the remains of 200 to 400 attempts, and no snapshot found room for the whole of itself.

## Fix

On a full disk, a group's snapshot writes nothing until the remains of its last attempt have been deleted (`snapshots/shortage.rs`). It can still be measured, and lead to a surrender.
In both reruns on the crowded machine, every group took writes within 20 s of node 2's return. With cleanup starved, 52 of the 60 did after a minute, and the number was still rising.

## Test

`a_snapshot_that_gave_way_on_a_full_disk_takes_no_more_until_its_remains_are_deleted` stops cleanup, and fails without the fix.

## Cost

The next attempt waits for a cleanup, which takes seconds. If a damaged file holds the remains, it waits until that file is gone or the disk is no longer full.

## Review

No fault was found in the fix. The first case was run once more on a crowded machine, and every group took writes about 14 s after node 2's return. All 6,080 values were then read back without node 1.

In three more runs node 2 was killed twice amid its snapshots. Its disk got its room back each time. Its groups then [waited for node 3](../../docs/guarantees.md#the-waits), as they must.
In the one run that brought node 3 back, they served at once, and every value was right. The wait showed [needless snapshots](../checks/suspects.md), which 0b2396f sends too.
