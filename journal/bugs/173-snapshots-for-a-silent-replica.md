# 173. A replica that waited for its vote floors was sent the same snapshot again and again

**Status:** fixed.

**Found by** a tester, on real processes, as a suspect.

## How it showed

With no spool and the third node dead, a restarted node received over 120 snapshots for 60 groups in a minute. No promise was broken, and all served once the third node was back.

## Cause

A silent replica discards a snapshot, but only after its node has received and stored all of it. Its leader sees no progress, and orders another within nine seconds, for as long as the wait lasts.
With the third member away those are urgent, so they go ahead of the snapshots that other groups can use.

## Fix

A leader sends a probe first if the follower's node is waiting or settling, and the follower has said nothing since it was last away or was sent a snapshot (`member/voice.rs`). The snapshot follows the first answer.
The receiver could not simply refuse: its node does not know which replicas have woken, and the sender would still have read its copy each time.

## Test

`a_replica_is_sent_no_snapshot_while_it_waits_for_its_vote_floors`, in `sim/staged/silences.rs`, fails without the fix.

## Cost

One more round trip before a snapshot for a node that has lately started or returned. If the probe is lost, or comes before the node has the map that lists the replica, it is repeated after 0.25 to 4 s. No format changed.

## Review

On real nodes with no spool, a restarted node beside a dead one received no snapshot in 40 s, where with 670c927 it received 42. With both, all groups were ready 3 s after the third node returned.
A node of seven that waited for three dead ones in 17 groups was still sent the snapshots for the three that did not wait, and then made a majority in the one that was tried.
Five nodes of both builds, with no spool, went through kills, old and empty disks and moves, and the record of their load broke no promise.
