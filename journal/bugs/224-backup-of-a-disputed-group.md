# 224. A backup is confirmed though the only two copies that it could read differ

**Status:** open.

**Found by:** a tester, in the review of [bug 215](215-dissenter-decides-a-backup.md), on real processes.

## How it shows

One node's copy of a group is damaged in a way that no checksum of the disk shows, and the scrubber has not yet found that. A backup reads it. The next backup is made while a second node is down.
It sees that the third node's copy differs, keeps the damaged values, and succeeds without a word. The first backup with all nodes up is right again.

## Cause

With no third copy to decide, `backup/readings.rs` believes the node of the earlier reading.

## What is left to try

No fix has been tried. Two copies cannot show which is right, but the command can say so. To refuse the whole backup would let one group stop the backups of all others while a node is down.
It would be better to store the backup, name the disputed groups in it and exit with a failure, and have `restore` name them too.

## Test

`known-issues/plain/backup_of_a_disputed_group.py` is expected to fail. It passes with all nodes up.
