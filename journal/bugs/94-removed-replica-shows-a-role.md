# 94. On an old disk, a removed replica shows its role for a moment

**Status:** fixed.

**Found by:** an independent check of the promises.

## How it showed

`the_promises_hold_when_disks_go_away_and_return` failed once, on a crowded machine. After a failed mount, a node came back on its old disk. About 10 ms after it had loaded, `GetStatus` showed
a learner under an id that an acknowledged removal covered. With 6,000 such replicas on a disk that went back in time, 14 to 19 of 20 that were watched showed a role, in three runs of three. It does so on 7c70588 too.

None was seen to serve data. By reading none can, and none can vote, since a replica obeys the map before any input. But the role is all that a client can see of a vote,
so `chaos` and the verifier rightly take it for a breach of the third promise, and any test that brought an old disk back could fail by it.

## Cause

`describe`, in `server/node`, hid a replica until its group was vouched for. A view vouches for every group in which its map lists no replica of this disk. So from the moment that the newer map
was published until the replica's next turn, the old occupant was described as it stood.

## Fix

The rule is now the replica's own, `Replica::shown`: an occupant shows only if it has woken in this boot, or if one and the same view both lists it and vouches for it. That is what its next turn would demand.
One that has woken is never hidden, so that the checks would still see a replica that went on after its removal.

Everything else that a node tells of a replica already compared its id with the map: the census, the survivors that `recover` asks for, copies and digests.
The count of a node's replicas includes those that wait, but names none.

A process that was wrongly declared destroyed, or whose clone confirmed a removal, still shows its role until it hears of that. [No node can know sooner](../../docs/guarantees.md#two-processes-for-one-node), and it serves nothing.

## Test

`a_removed_replica_on_an_old_disk_shows_no_role_between_the_new_map_and_its_turn` fails without the comparison of ids.
The reproduction held in three runs of three. Just before the fix, it showed a role for 19 replicas of 20.

## Cost

None.

## Review

Nothing was found. The test fails without the comparison of ids, and the reproduction held three times of three.
The rule only turns a role into `absent`, so it cannot make a group look better than it is, and `status` takes its verdict from the census, which does not use it.
