# 194. A move off a full disk could delete a group's last independent copy uncompared

**Status:** fixed.

**Found by** reading the code, as [a suspect](../checks/suspects.md). A tester then staged it on four real nodes.

## How it showed

The leader's copy was damaged, and an [unchecked snapshot](98-laggard-gets-a-damaged-copy.md#snapshots-that-cannot-be-checked-first) had passed that on while the third node was away.
That node came back with a full disk, and the group was moved off it. Its copy, the only one with the right value, was deleted, and no dispute was raised.

## Cause

A move does not wait for a leaving copy that lags on a full disk, since that may never catch up. That held for a last witness too. The leader then compared its copy with one that bore the same caveat.

Or it compared nothing. What it has found before a snapshot to a full node is kept for a minute, since that is ordered again and again. The move's own snapshot was let through on that finding.

## Fix

A move always waits for a last witness (`scrub/spread.rs`). But that need not catch up. The leader's attempts at a snapshot bring it to the index of the caveat's checksum, and the leader has it read there.
If it is equal, the caveat is struck and the move goes on. If not, that is a dispute, and the copy stays. A finding that lets a snapshot go now holds only for its own receiver.

The metadata group still waits for no witness, since it is moved when a member is in trouble. Its records have [checksums of their own](95-damaged-metadata.md).

## Test

`a_move_off_a_full_disk_keeps_a_last_witness_that_differs` and `a_move_off_a_full_disk_goes_on_once_the_last_witness_is_found_equal`, in `black_box/caveats.rs`. Both fail without the fix.

## Cost

Such a move can begin about 5 s later, and reads one more copy. If the witness stands at none of the checksums, the move waits until its disk has room for a snapshot, which shelves it, or until its node is stopped and given up on. No format changed.

## Review

On four real nodes the differing witness stayed when it was restarted, when all nodes were killed, when the other follower was paused, when the leader was drained first, and when its own node was retired.
A sound one was let go in about 6 s. **Retiring and restarting together lost it, which is mended:** [bug 207](207-retiring-witness-restarts.md).

By reading, the leader learns even of its own caveats by a call to its client port. If neither its copy nor the other follower's is described, it knows of no witness. That became [bug 236](236-leader-overlooks-its-caveats.md).
