# Reviving a group that has lost its majority

**Status:** in use since b75b8af, and redesigned for [bugs 4 to 10](bugs/04-destroyed-disk-returns.md). [The simulator](15-simulator.md) runs it, and [the model](checks/recovery-model.md#a-group-that-is-revived) checks what follows a revival.

`quillmark cluster recover` makes the survivor with the best log its group's only voter, and ordinary repair does the rest. It is the one step outside
Raft. It can lose acknowledged writes, so it says that, and asks first.

## The problem

Two destroyed disks were final for every group that had a replica on both, even with a good third copy. If the metadata group was among them, the map could
never change again.

## The options

Only the last was built, and nothing was measured.

| Option | Why not, or why |
|---|---|
| Restore from a backup | It loses everything since the backup, and needs an empty cluster. It remains the answer for a group with no copy left. |
| Revive a group by itself after a timeout | A disk that is only away would come back with writes that the group had gone on without. |
| **On an operator's word, and only past disks that were declared destroyed** | Every note names its sender's disk, and one from a destroyed disk is ignored, so the old majority cannot return. |

## How it works

The crate `revival` decides, from rounds of answers. `wiring/revival.rs` is a node's part, and checks each order against the node's own map and logs. An order is for one boot.

1. **Agree.** Every disk that the newest map lists must answer, know of every destroyed disk, and have the version that was newest when the last of them began to answer. If the metadata group is lost,
   so must every node, and all must have the same version.
2. **Record.** No group is revived until every node's map records the destroyed disks. From then on no move is finished whose new voters are mostly destroyed.
   If the metadata group is lost, one node records them by a *leap*: it gives the agreed map a version at least 2^30 later, which spreads like any other.
3. **Confirm.** A restarted replica whose group may have been revived waits to hear that its map is current. If the metadata group cannot say so, the command does.
4. **Revive.** A group is lost if no survivor could win an election, in two rounds that show the same logs. One that can still elect, and would then lose its majority, is waited for.
   The best log moves to a new term, commits all its entries, and appends a membership of itself alone.
5. Repair adds the missing copies by ordinary moves. Meanwhile the group answers reads, and its leader proposes no write.

The revived metadata group finds itself behind the map, and is written over. So whatever edits its log held beyond the agreed map are never read.

The leap could instead have been that group's first write. Its driver would then have had to remember that a leap was due, and the group could have gained voters, or another leader, before it.
Made beforehand and outside the group, it needs no state. A leap also starts every unfinished move anew, since a log may know of a later move than the survivors' map does.

## The price

A write that only the destroyed disks held is gone. An entry that the survivor held, and that was never committed, now takes effect. Its client was never
told that it had failed. The accounts of a revived group must therefore be reconciled.

A disk cannot tell itself from its copy, so a sole voter of the metadata group that restarts needs the command again. Given to an old copy by mistake, the command makes a second leap.
A node whose disk that map does not know then exits, and does not delete its replicas.

Destroyed disks that run together, and reach no other node, cannot be stopped.

## Evidence

The seeds from 9,000,000,000 on lose two or three disks amid moves, cuts and crashes, give the command, start the destroyed disks again, and put old copies in a survivor's place.
The oracle lets a revival take back only those committed entries that no surviving copy holds. They found four faults in drafts of this design:

- A sole voter leads before its term is durable, and could send entries meanwhile.
- A late order to leap reached an old copy that had been started since, and was at that very version. So orders name a boot.
- The newest version was fixed in the first round, when the node that had a later one was away. A group was then left out.
- The command ended while members of a metadata group that had its majority still waited to be confirmed.

They also found that `status` could call a lost group serving, since a replica that had not woken since its restart went by an old membership.
`staged/revivals.rs` has the orders of events of the bugs themselves.
