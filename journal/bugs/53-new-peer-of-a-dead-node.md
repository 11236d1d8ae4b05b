# 53. A node that had just become a dead node's peer was killed, and its group stopped for good

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

A node had been dead for 12 s. One of its groups was moved to a node that was not its neighbour, which was then killed and started. The group waited for the dead node, and could not be repaired.

## Cause

Only neighbours write marks. The new one wrote its first before it had heard the group's other members, so that mark did not count there, and a better one was put off for 2 s.

## Fix

A new clause in the recovery rule: a replica does without the answer of a disk whose fence is no newer than the replica, and still stands in a map that the metadata group has called current.
Every map that has listed the replica had that fence, so it never dealt with the disk. No mark is needed, and so no window is left.

## Test

[The model](../checks/recovery-model.md#newcomers) holds with the clause, and loses a write if either condition is left out.
`a_node_that_has_just_become_a_dead_nodes_peer_serves_at_once_after_a_kill` fails without the fix. `three_hundred_seeds_keep_every_promise_on_eight_to_sixteen_nodes` moves groups onto nodes just before they restart.
The staging with real processes held in three runs of three.

## Cost

None.

## Review

A second reader reran the staging, which held, and planted a node that ignores the fence's age, which the oracle caught. They also read the clause against `cluster recover`, where a lost edit might have lifted the fence.
That command takes the newest map of every current disk, the fenced one included, so a lifting that any survivor acted on is kept.

A later tester, on nine real nodes under load, killed a member of a group, moved another of its replicas 4.5 s later, and killed and started the target within 1.2 s of that.
In three tries the group served within 1.4 s, with the first node still dead, and no write was lost. The target was not chosen to be a stranger to the dead node.
