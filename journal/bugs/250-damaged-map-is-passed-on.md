# 250. The revived metadata group can pass a damaged record to all its new members

**Status:** open. It is also in 401f03b1.

**Found by:** the developer of [bug 222](222-revived-map-is-damaged.md), as a suspect. A tester of that fix then showed it on real nodes.

## How it showed

Two of three nodes were destroyed, and every group was revived on the third. Two empty nodes were admitted, and paused. A bit was flipped in the record of the map's version, and they went on.
The map then took no more edits, so nothing could be moved or repaired. The members condemned and replaced their copies in turn. `recover` found nothing to do, even after a restart of every node.
That showed in five tries of five, one of them with 401f03b1, and not in one without the damage. Damage just before the second admission, or after the snapshots, was repaired.

Nothing is lost, and no answer is wrong. The ledger can be read, written and backed up.

## Cause

A snapshot carries the record as it is, and a sole voter has no other copy to compare with. Once the new members vote, the fix of bug 222 no longer applies, and no copy is sound.

## What was tried

The sender refused a snapshot whose record of the version fails its checksum. The script then held in two tries of two. But if one new member had a sound copy already, the group no longer repaired itself,
and ran into [bug 252](252-mend-skips-a-learner.md). That change was taken back, and has not been tried again since that bug's fix.

## Test

`known-issues/plain/damaged_map_is_passed_on.py` is expected to fail.
