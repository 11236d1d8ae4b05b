# 200. Every second backup took a follower's damaged copy in place of a sound one

**Status:** fixed. It was in no release.

**Found by** a tester of [bug 182's fix](182-backup-keeps-damage-from-the-cache.md), on real processes.

## How it showed

One bit was flipped in a follower's memory, where no client read it. Four backups in a row restored 100, 900, 100 and 900. With 670c927 all four restored 100.

## Cause

The second backup asked that follower to confirm the first. It found other contents for the same history, and stored those, though either copy might be the damaged one.

## Fix

Such a reading is set aside, and a third node is asked (`backup/readings.rs`). The backup has what that one says. If it does not answer, the node of the earlier reading is asked, and last the one that differed.

## Test

`a_damaged_copy_that_is_asked_to_confirm_a_backup_does_not_take_its_place`. It fails without the fix. On real processes all four backups now restore 100, and bug 182's case is still put right by the second.

## Cost

A group whose copies differ is read once more, and the reading that was set aside stays in that backup's folder. No format changed.
The first backup after a group has changed still rests on one copy, as a client's read does.

## Review

On real nodes, a follower's copy was damaged in 300 groups of 600, while the others took writes. Ten backups restored every value: four with all nodes up, three with one down, and three with one of four restarting.
**Two restarts in turn defeated the fix, which is mended:** [bug 215](215-dissenter-decides-a-backup.md).
