# 94. On an old disk, a removed replica shows its role for a moment

**Status:** open.

## How it showed

`the_promises_hold_when_disks_go_away_and_return` failed once, on a crowded machine. After a failed mount, a node came back on its old disk. About 10 ms after it had loaded, `GetStatus` showed
a learner under an id that an acknowledged removal covered. With 6,000 such replicas on a disk that went back in time, 14 to 19 of 20 that were watched showed a role, in three runs of three. It does so on 7c70588 too.

None was seen to serve data. By reading none can, and none can vote, since a replica obeys the map before any input. But the role is all that a client can see of a vote,
so `chaos` and the verifier rightly take it for a breach of the third promise, and **any test that brings an old disk back can fail by it.**

## Cause

`describe`, in `server/node`, hides a replica until its group is vouched for. A view vouches for every group in which its map lists no replica of this disk. So from the moment that the newer map
is published until the replica's next turn, the old occupant is described as it stands. `Replica::condition` compares the occupant with the map first, and `describe` does not.

## Fix

Not made yet. `describe` should show no role for an occupant that is not `own_replica` in the same view that it asks whether the group is vouched for.
A trial of that made the reproduction hold in three runs of three.

## Test

`known-issues/plain/removed_replica_shows_a_role.py`, which is expected to fail.

## Cost

None yet.
