# 182. A value that one backup read from damaged memory stayed in every later backup

**Status:** fixed.

**Found by:** a tester of the repairs, on real processes.

## How it showed

One bit was flipped in a node's block cache, and a backup read it. Other reads then evicted that block, so all three copies were right again. Later backups called the group unchanged, and restored 900 for 100.

## Cause

[Bug 22's fix](22-damage-outlives-its-repair.md) trusts a reading for as long as the copy and the process are the same. Damage in memory can come and go while both are. A second reading by the same node would not do, since it may meet the same block.

## Fix

A reading is trusted only once another origin has given the same checksum (`backup/copies.rs`). Until then the group is read for every backup, and the command asks another node than the last time (`backup/walk.rs`).
From then on neither of the two reads it again.

## Test

`what_was_read_from_damaged_memory_is_not_kept_once_that_damage_has_gone` and `neither_of_two_copies_that_have_agreed_is_read_again`.

## Cost

A group that has stopped changing is read once more, by the next backup, though nothing is stored if it is equal. So the backup after a full one, and the first after the upgrade, read every group.
At first, if the second node's copy was the damaged one, that backup had its contents, and the next had the first node's again.
`Revision` has two more fields, also in indexes. The format is still 1, and older backups are read as before.

## Review

Both tests fail if a node trusts its own reading again. On real nodes a bit was flipped in the leader's memory and put back after one backup. That one restored the wrong value, and the next three the right one.
**What the cost says of a damaged second copy was a new bug, which is mended:** [bug 200](200-backup-takes-the-damaged-copy.md).
