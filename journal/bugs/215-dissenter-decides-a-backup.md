# 215. In a rolling restart, a backup still took a damaged copy that two others contradicted

**Status:** fixed. It was a gap in [bug 200's fix](200-backup-takes-the-damaged-copy.md).

**Found by** a tester of that fix, on real processes.

## How it showed

After a sound backup, one follower's copy was damaged in each of 300 groups. Two nodes were restarted in turn during the next backup, whose command was paused meanwhile so that it was not over too soon.
In three runs that backup was complete, and restored a wrong value in 95, 96 and 24 groups. With one restart it was right.

## Cause

A node that has failed to send any group is passed over for 10 s, and that outranked the order of a dispute. With both sound nodes passed over, the one that had differed was asked again, and its word counted as the third.

## Fix

In a dispute only a failure to send that very group counts (`backup/walk.rs`). The third node and that of the earlier reading take turns. The one that differed is asked only once they have failed for a whole `--timeout`.

## Test

`a_third_copy_decides_though_the_sound_nodes_are_restarted_in_turn`. It failed in three runs of three without the fix. On real processes all three runs now restore every value.

## Cost

If the third node hangs, each disputed group waits one timeout for it. No format changed.
While only two copies that differ can be read, the backup has what the earlier reading's node says, and does not mention the difference. That became [bug 224](224-backup-of-a-disputed-group.md).

## Review

On real nodes, after a sound backup, a follower's copy was damaged in 20 groups of 30. Backups were made with the third node down, with all up, and with the third paused. All restored every value, both from S3 and with every share relayed by the command.

Where the first backup had read the damaged copy, one made with the third node down restored the wrong values, as the cost says. The next, with all nodes up, was right.
**But if the damaged copy's node had been restarted meanwhile, the next was wrong too:** [bug 220](220-node-confirms-its-own-reading.md).
