# 22. A damaged value stayed in every later backup

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

One backup read a copy with a damaged value. After the scrubber had mended it, later backups still restored that value.

## Cause

A group counted as unchanged if its version was the same. A repair changes the contents and not the version. So does a restart, if the damage was in memory.

## Fix

A `Revision` now has the checksum of the blocks that were sent, and names their origin: that copy, in that life of that node. From the same origin, an equal version is enough.
From any other, the node reads its copy, and sends it unless the checksum is the same (`backup/copies.rs`).

## Test

`what_a_damaged_copy_sent_is_not_kept_once_a_repair_or_a_restart_has_mended_it`, which fails if the origin is ignored.

## Cost

After a move, a repair or a restart, the next backup has the node read those groups, though it stores nothing if they are equal. The first backup after the upgrade copies everything.
`Revision` has two more fields, also in indexes. The format is still 1, and older backups are read as before.

## Review

Its reproduction was run again, and held. The code was read, and no other damage was staged.

**A gap was found later, on real nodes.** A bit was flipped in a node's block cache, a backup read it, and other reads then evicted that block, so that all three copies were right again.
The origin had not changed, so two more backups called the group unchanged, and a restore gave the damaged value. That was so in 2 runs of 2, and not without the flip. That is [bug 182](182-backup-keeps-damage-from-the-cache.md), which is fixed.
