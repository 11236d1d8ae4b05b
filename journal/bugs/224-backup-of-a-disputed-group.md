# 224. A backup is confirmed though the only two copies that it could read differ

**Status:** fixed.

**Found by:** a tester, in the review of [bug 215](215-dissenter-decides-a-backup.md), on real processes.

## How it showed

One node's copy of a group was damaged in a way that no checksum of the disk shows, and the scrubber had not yet found that. A backup read it. The next backup was made while a second node was down.
It saw that the third node's copy differed, kept the damaged values, and succeeded without a word.

## Cause

With no third copy to decide, the node of the earlier reading was believed. Whatever a third node said was believed too, even if it agreed with neither.

It had a twin. A first or `--full` backup read one copy and compared it with nothing, though the backups before a full one may then be deleted.

## Fix

Once two readings differ, their nodes are suspects. A reading then counts only if another node has given the same, or if it is of a later version and from a node that is no suspect (`backup/evidence.rs`).
Otherwise the group is disputed. The backup is still completed, with the suspects in its index and the group in its manifest.

- `backup`, `--resume` and `--verify` name the group and exit 1, and `--list` shows it. So such a backup does not allow pruning.
- The next backup, full or not, inherits the suspects. Neither a repeated reading nor a write ends the dispute.
- `restore` refuses the backup. With `--accept-disputed` it restores all of it, and names the accounts to check.
- A first or full backup compares each group with the earlier backup or with a second node, unless the group changes meanwhile (`backup/readings.rs`).

## Test

`nothing_takes_a_disputed_group_for_sound_until_a_third_copy_has_decided`, `a_backup_that_refers_to_no_other_does_not_rest_on_one_copy`, and those in `evidence.rs`.
The first two fail with the program of 401f03b1: it confirms the disputed backup, and restores the damaged value from the full one.

## Cost

A first or full backup reads a group twice, unless the earlier backup has the same contents. That reading used to fall to the next backup. A group that is written to just before its second reading is stored twice. Neither was measured, so the rates in the documents are from before.
A backup also fails if it holds the right values but cannot show that. If all three nodes are suspects, a group that never rests stays disputed.

Indexes and manifests have one more field each. The format is still 1, and older backups are read as before. An older command ignores both fields, so it takes a disputed backup for sound.

## What still rests on one copy

An export does, and so does a backup that says so, since no other copy could be compared ([bug 253](253-backup-rests-on-one-copy.md)). They read what a client would, and meet no second copy that could contradict it.
The scrubber only logs a dispute, so a backup learns of it by its own comparison. Two copies with the same damage outvote a sound one.

## Review

The fix held, and its tests on real processes fail with the program of 401f03b1. [Bug 237](237-sound-copies-count-as-behind.md#review) says what was tried.
