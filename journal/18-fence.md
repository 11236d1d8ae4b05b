# Restarting one node while another is dead

**Status:** in use, since f482c1e. A fence and a mark let a restarted node do without the answer of a disk that left before it did.

## The problem

A restarted replica [waits for both other members](04-recovery-rule.md). With one of five nodes dead, a rolling restart of the others left 60, 38, 28 and
then 23 of 60 accounts readable, and stopped the metadata group. Plain Raft would have carried on. Some waiting cannot be avoided: if the other member was alive until the
crash, nobody can tell a sound disk from one that has forgotten a write which only the dead member holds.

## The options

Only the last was built then. The others fell to an argument, or to an earlier model.

| Option | What goes wrong |
|---|---|
| A marker of clean shutdown on the disk | A restored copy contains it. |
| A note: a token that is left with the peers at a clean stop | It covers no crash, so the fence is needed anyway. One was [added later](bugs/80-clean-stop-as-a-zone-fails.md#partings), for stops that end before their fence. |
| A promise between the two surviving members, with no metadata group | It cannot be withdrawn if the absent member returns and one survivor then dies. |
| A fence that spares the metadata group's own traffic | Presence would depend on the group, in every caller. |
| **A fence that is raised only once the metadata group has moved off the disk** | It takes one move of the metadata group longer, and three nodes never get one. |

## How it works

1. When most of its neighbours have missed a node for 2 s, its disk becomes *suspect*, and the metadata group moves itself to other nodes.
2. The edit that completes that move *fences* the disk. Every node that stores this map sends the disk nothing, and ignores it. No data moves until `--repair-after`.
3. Once its fellow members have stored the fence, a node writes a *mark*, behind everything else in its log. Any copy of its disk that has the mark also has every promise that it made to the fenced disk.
4. After a restart the mark stands for the fenced disk's answer, provided that the metadata group says, in this boot, that the same fence still stands.
5. The disk gets back in only by an edit, after which every old mark is worthless.

A replica that is newer than the fence [needs no mark](bugs/53-new-peer-of-a-dead-node.md). A node that some neighbour still hears is [not fenced while a group may need it](bugs/41-fence-stops-a-majority.md).

A node that is asked to stop waits for its marks, for up to 7 s, so one mechanism serves both clean stops and crashes.

The mark carries the floors that the fenced disk had set. Without them a node would first have to write its term in every group that it shares, and wait for each to catch up.

A mark does not count in a group that has another absent member, which may not know of the fence: an old copy of this disk could get its answers from those two, and deal with the
fenced disk again. That is no danger if any copy must also ask a member that does know. One of the three oldest members is enough for that, or two if this replica is a newcomer.
The first version lacked this refinement, so a node that went away with two of its disks listed left its groups without marks. The model checks it, with the control `NewcomerTellsOne`.

One simulator seed in 300,000, number 230970, found a node that stopped without its mark. It had itself just restarted, and while it was stopping it was given a metadata replica, which had to wait for the dead node.
That made it think that staying would gain nothing. Staying did not help either, since the metadata group had chosen that silent replica when it shrank to three. Now it stays, and the group prefers
members that are willing. A silent replica that it chooses all the same [holds it up for only 2 s](bugs/52-silent-metadata-newcomer.md).

## Why the other waits stay

Let A restart, B be running, and C be away with no fence. In one history A's disk is intact. In another, A and C committed a write that B never saw, and A's disk is a copy from just before.
A and B have the same state and get the same messages in both, so if they serve in the first they lose the write in the second. Only something outside A's disk can tell the two apart, and the fence is that.

## Evidence and price

In the coordinator's tests, on 4 to 8 nodes, each node is killed in turn from 10 s after a death, and has recovered within 3 s of starting. A node that is stopped at the
moment of a death may go within 6 s, and a fenced node is let in again within 1 s of its return. An old copy of a disk still waits.

While the metadata group has no majority, a fence can be neither confirmed nor lifted. And a node that is away for more than 2 s costs two edits of the map, and a move of the metadata group if it was a member.
