# 220. A restarted node confirmed its own damaged reading, and later backups kept it

**Status:** fixed. It was a gap in the fixes of bugs [182](182-backup-keeps-damage-from-the-cache.md) and [200](200-backup-takes-the-damaged-copy.md).

**Found by** a tester of [bug 215's fix](215-dissenter-decides-a-backup.md), on real processes.

## How it showed

With the scrubber off, node 1's copy of 10 groups was damaged, and a backup read it. Node 1 was restarted, and a second backup was made with node 3 down. A third, with all nodes up, still restored 10 wrong values, in both of two runs.
Without the restart, or with node 3 up throughout, it was right.

The same happened with no node down, if the command of 670c927 had made the first backup. Both later backups were wrong.

## Cause

A reading counts as confirmed once another origin has given the same checksum. A restart gives a copy a new origin, but keeps the damage on its disk.
Node 1 was asked again since the third node was away, or since the older backup did not say which node had been read. After that no other node was asked.

## Fix

A reading stays unconfirmed if the same node repeats it, or if the earlier backup names no node (`backup/readings.rs`). A group with only one copy is treated as before.

## Test

`a_restarted_node_does_not_confirm_its_own_damaged_reading`. It fails without the fix. On real processes the third backup now restores every value, in both cases. The case of the older backup has no test of its own.

## Cost

Such a group is read once more. After the upgrade, the first two backups read every group, and only the second is sure to ask another node. No format changed.
While only two copies that differ can be read, a backup still has what the earlier reading's node says, and does not mention the difference. That became [bug 224](224-backup-of-a-disputed-group.md).

## Review

A tester who did not write the fix read it, and restored every backup of three stagings on real nodes, once each, with 30 groups and a directory as the store. The tester did not run its test.

| Staging | Wrong values in each backup |
|---|---|
| The damaged copy is read, and its node restarted. Node 3 is down for the second backup, and up for two more. | 10, 10, 0, 0 |
| The command of 670c927 reads the damaged copy. Two more backups follow. | 10, 10, 0 |
| After a sound backup, a follower is damaged. Node 3 is then down, up and paused. | 0, 0, 0, 0 |

That is as the cost above says. So the first backup after the upgrade can still keep damage that an older one took in, though every node is up.
