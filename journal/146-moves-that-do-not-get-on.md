# Moves that do not get on

**Status:** in use, in `coordinator/metadata/arrivals.rs`, `placement/stuck.rs` and `replica/member/leader_transfer.rs`.

## The problem

A move waited for its target without limit, unless that was given up on or full. One cut link left 36 of a dead node's 108 groups on two copies (bug 327), and so did a stalled store for 2 groups (bug 375).
The same in the metadata group kept a dead node from being fenced (bug 372).

## Options

Only the last three were built. The others were judged by reading.

| Option | Outcome |
|---|---|
| A stalled node says that it is full | It needs no new note, but replicas would be moved off it, and commands would give a false reason. |
| A new report of a stalled store | It waits for cluster version 10, and misses every cause that the node does not notice, such as a disk that hangs while idle. |
| Close every unwilling node to moves | A node is often slow just because it takes a wave of copies. A cluster of four with one slow disk would never be repaired. |
| A timeout by the size of the group | Only accounts of over 1% of a disk are known. At a rate that is safe to assume, 200 GB would wait for two days. |
| Go elsewhere when the target makes no progress | It needs no new note, and no cause. |
| Prefer targets that are willing, and linked to the members that stay | It spares most of those waits. The leader knows only of its neighbours' willingness, so it cannot stand alone. |
| Hand over to a voter that reaches the learner | The only cure on four nodes, and for a target that the operator named. |

## The choice

A node gets on while the number of its arriving replicas changes, or its data grows by 16 MiB. After 10 s and 40 syncs of neither, its repairs and retirements go to nodes that are willing and linked.
The fault may be the sender's, so a move tries at most two more targets, unless the one that it has is known to be hindered. Other moves are left alone: evening out would begin them again, and copy for ever.

## Wrong guesses, and what is left

One rule by progress was meant to end all three bugs. It cannot: in 327 the move was never planned, and on four nodes there is no other target.

The handover first came at once. When a receiver was cut off from all, the leader could notice first, hand over, and so lose a copy that would have resumed. `a_copy_that_a_follower_sends_goes_on_too` showed that.

Ordinary writes count as growth too. A node that gains over 1.6 MiB a second from them, and yet can be sent no copy, is never found stuck.
