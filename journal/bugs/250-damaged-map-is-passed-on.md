# 250. The revived metadata group can pass a damaged record to all its new members

**Status:** fixed. It is also in 401f03b1.

**Found by:** the developer of [bug 222](222-revived-map-is-damaged.md), as a suspect. A tester of that fix then showed it on real nodes.

## How it showed

Two of three nodes were destroyed, and every group was revived on the third. Two empty nodes were admitted, and paused. A bit was flipped in the record of the map's version, and they went on.
The map then took no more edits, so nothing could be moved or repaired. The members condemned and replaced their copies in turn. `recover` found nothing to do, even after a restart of every node.
That showed in five tries of five, one of them with 401f03b1, and not in one without the damage. Damage just before the second admission, or after the snapshots, was repaired.

Nothing is lost, and no answer is wrong. The ledger can be read, written and backed up.

## Cause

A snapshot carries the record as it is, and a sole voter has no other copy to compare with. Once the new members vote, the fix of bug 222 no longer applies, and no copy is sound.

## Fix

The metadata group's only voter sends no snapshot whose record of the version fails its checksum (`node/snapshots/send.rs`). So it stays the only voter, and `recover` writes over the record. No format or protocol has changed.

A first try was taken back, since it ran into [bug 252](252-mend-skips-a-learner.md) if one new member had a sound copy already. With that bug fixed, that staging held in one try of one.

## Test

`the_last_copy_of_the_metadata_group_passes_no_damaged_version_to_its_new_members`, on real nodes, replaces the expected failure, which passed in two tries of two with the fix, and failed in one of one without it.
Without the fix, the new test failed in three runs of three. The damage must come before the snapshots, so it can miss the bug: its first form failed in two runs of three.

## Cost

Such a snapshot reads one more record. The new members get no copy until the operator runs `recover` again, even if one of them has a sound copy, with which the group used to repair itself.
Only the record of the version is checked.

## Review

A tester who did not write the fix ran its test five times with it, at loads of about 60 to 160 on 32 cores, twice with every node on one core. It passed each time, in 25 s.
The damage was also put off by 30, 80, 150 and 400 ms, once each. The first three needed one `recover`, and the last none. Each time the map took an edit, and every group got three copies.

The test's first edit had used up 30 s of the 55 s for which it waits, so one more failed edit would have failed it by chance. [That was changed](../checks/changed-tests.md).

A second tester reran the first script, which passed in three runs of three, and left the three copies alike. The test passed in eight runs of eight, but it also passed in seven of twelve without the fix, since its damage could come before the second admission.
It [now waits for both](../checks/changed-tests.md), and failed in eight runs of eight without the fix. In one of those `cluster wait` did not end, and in the others the map took no edit.
