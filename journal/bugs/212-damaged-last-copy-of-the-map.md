# 212. A damaged last copy of the metadata group left a whole ledger unreadable

**Status:** fixed.

**Found by:** the developer of [bug 201](201-metadata-group-of-empty-members.md), as a suspect. A tester then showed it on real nodes, and found the second part.

## How it showed

Two of three nodes were destroyed. The survivor had every account.

1. Its copy of the metadata group was condemned. `recover` said "Restore a backup", which would lose every write since.
2. A bit was flipped in that copy's record of the map's version. `recover` succeeded, but no group answered a read and `backup` did not end, even after `keep-copy --reinstate`.

## Cause

A revived group's reads wait for the metadata group.

1. The command gave the advice that is meant for a data group.
2. A leader that cannot read the version waits for another member's copy, and there was none.

## Fix

1. The command says to keep the nodes, reinstate that copy, restart its node, and run `recover` again. That is safe, since the revived group is written over with the nodes' own map.
2. A node that has just made a leap knows that the copy is behind it, whatever the record said. So it replaces the record, and writes the map over the copy as usual. It does so only in that boot, and until the group has the leap.

## Test

`a_condemned_last_copy_of_the_metadata_group_calls_for_no_old_backup` and `a_damaged_version_in_the_last_copy_of_the_metadata_group_is_written_over` use real nodes. Both fail without the fix.

## Cost

The copy keeps its last few edits from before the leap, which take a little room.

## Suspects

If a block of that last copy cannot be read from the disk at all, the metadata group may still never serve. That proved true: [bug 231](231-last-map-is-unreadable.md).

## Review

A tester ran the staging with a copy that is both condemned and garbled, and followed the advice. Every group was read and backed up.
In another run the survivor was killed as soon as it showed the leap, three times over. The next `recover` made every group readable, and the cluster was rebuilt with every write.
But if the record is damaged after `recover` has ended, the ledger was unreadable until a restart and another `recover`: [bug 222](222-revived-map-is-damaged.md).
