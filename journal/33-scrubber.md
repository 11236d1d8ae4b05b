# The scrubber compares copies outside consensus

**Status:** in use from e9d6256 to version 0.2. [Proofs](49-copies.md) have replaced it.

Once a day each group's three copies are read in full and compared at one position in their log. A copy that is unreadable or outvoted is replaced by a
snapshot from its leader. The scrubber proposes nothing, and wakes no group.

## The problem

Most of a ledger is never read again, so a damaged block can go unseen until the other copies are gone. And a checksum on a block says nothing of a copy that
bad memory or a bug has made different from the others. Copies can be compared only at the same position in the log, and a busy group never stands still.

## How to compare

These were weighed by reasoning. Only the last was built.

| Option | Why not, or why |
|---|---|
| An entry in the log that tells each replica to take a checksum, as in CockroachDB | It changes the log's format, and wakes every group. |
| A running checksum, kept up by each write | Every blind put would need a read, to take the old value out. |
| Compare only groups that are at rest | It would never cover a hot merchant. |
| **Each store takes a snapshot when it has applied an agreed index** | It cannot affect consensus. |

One of the group's nodes names an index, and asks all three for a digest at it. If a copy is already past that, it aims further ahead, for up to eight tries.
The digest covers accounts, keys and values, and nothing of how they are stored.

## Whose word counts

At first any two copies that agreed could condemn the third. **That was wrong.** A move copies the leader's data, damage included, so a bad copy and its offspring
would have had the only sound one destroyed.

| Option | Why not, or why |
|---|---|
| Check every snapshot against a second member | It would stop the damage from spreading at all. But it doubles the reading in every move, and a repair may have no second member. |
| Record which copy each was made from | It changes the formats on the disk and on the wire, and ancestry would still have to be forgotten once copies are found equal. |
| **A copy is independent only if it was built from the log alone, or has once been found equal to both others** | It takes one small record, on the node that compares. Losing that record only makes the scrubber more careful. |

Two independent copies can outvote the third. Any other difference is a dispute: an alert fires, nothing is replaced, and an operator decides with `quillmark cluster keep-copy`.

Two moves within one pass can still leave three copies of the same damage, which then agree. No cure for that is both cheap and sound, and at first none was built.
[Bug 16](bugs/16-two-moves.md) has since brought the second of these, for the moves that need it.

| Option | Why not |
|---|---|
| Compare a group just after each move | It only alerts sooner. The second move may already be under way, and an alert does not stop it. |
| Let no move remove a copy until the group has been compared since the last | It is sound, but a move reads four copies where it read one, and a wave on full groups already misses 10 ms. A dispute or an absent node would also hold up a drain. |
| Have the replica that is leaving send the snapshot | It is sound for planned moves and reads nothing more, since each copy is replaced by its own offspring. But only a leader may send one today, so it changes the links' format, the simulator and the model of recovery. It is the one to build. |

## How to repair

| Option | Why not, or why |
|---|---|
| Move the replica to another node (built first, at e9d6256) | Moves were already modelled and paced. But three nodes have nowhere to move it to. |
| A new replica on the same disk | The map allows one replica of a group on a disk, and the old one must count until its group has removed it. |
| **Keep the replica, and replace only its copy** | Its log and its votes are not in doubt. To Raft it is a follower that lost some messages, and then got a snapshot. |

We had guessed that repair in place needs a new path through [the recovery rule](04-recovery-rule.md). It does not, since the replica forgets nothing: it stops taking entries, and accepts only a
snapshot that covers its whole log. It must first take one entry of its leader's term, or with the third member away nothing more could commit, and no such snapshot would ever exist.

## Bad blocks

A read that met a bad block used to stop the node, and so did compaction, at every restart. Now a failed read condemns that one copy, and no answer is given from it.
The file cannot be mended, since RocksDB can neither skip a block nor drop part of a file without reading it. So compaction treats its level as taken, and merges above and below it.
Since [bug 44](bugs/44-bad-block-costs-too-much.md) the store wraps RocksDB's reader of files, and does rewrite such a file.
Rebuilding the whole node by itself was rejected: two nodes that did so at once would cost their groups a majority.

## The price

The metadata group was not scrubbed until [bug 95](bugs/95-damaged-metadata.md). A group that is moving, or has a node down, waits for the next pass. Until its turn comes, a leader whose copy differs can give wrong answers.
A group that has moved since the last pass gets a dispute where it might have been repaired. A verdict was kept only in memory, until [bug 14](bugs/14-damaged-copy-returns.md).

## Evidence

`a_copy_with_a_flipped_bit_is_replaced` damages a file behind its node's back, in a cluster of three. `a_leader_whose_copy_differs_is_replaced_from_a_sound_copy_while_its_group_is_busy` first demands
two passes under load with no false alarm. It then alters the copy of a saturated group's leader, and checks that the difference did not spread.
`a_damaged_copy_and_its_offspring_do_not_outvote_the_sound_one` lets it spread first. And `quillmark chaos` found nothing wrong while `cluster keep-copy` replaced two copies
of a group at once, 187 times on three nodes and 94 times on five.

The simulator's seeds from 1,000,000,000 on damage one node's copies, under crashes, cuts and moves. They found two faults in the first version: a request was dropped unanswered behind
one that met a bad block, and a condemned leader in joint consensus had nobody to hand over to. With lost disks and long absences as well, 47 of 3,000 seeds stalled and none gave a wrong answer.
Those that were read had some entries left in the bad copy alone. Such a group rightly waits, so these seeds left those faults out.
**That hid [bug 97](bugs/97-condemned-leader-stalls.md).** They have them again, and only such a group is excused.
