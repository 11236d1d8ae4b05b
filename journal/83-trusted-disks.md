# An operator may trust the running disks

**Status:** in use, in `coordinator/recovery/rule.rs` and `cli/cluster/trust.rs`.

## The problem

A restarted replica waits for both other members ([entry 4](04-recovery-rule.md)). After a power cut of six nodes in three zones, 50% of writes were missed while one node stayed down, and 100% while a zone did.
Every group had two sound copies. The only way out was `cluster destroyed`, which gives up a disk whose machine may only be late.

## Options

Only the last was built. The model ran the rows that name a control.

| Option | Outcome |
|---|---|
| A timeout | An old copy outwaits it too, and loses a write in eight steps (`TrustOldCopy`). |
| Store the word, or pass it from node to node | It reaches a later boot, which may be an old copy: the same control. |
| Put it in the map | The metadata group may be among those that wait. |
| Keep it in one boot's memory, and excuse any absent disk | A true word and one later rollback lose a write (`TrustSkipsWitness`). |
| The same, but never excuse the witness of a parting | Holds. |

## The choice

The command notes each node's boot, asks its question, and sends each the word for that boot. Nothing new is stored or passes between nodes, so it needs no cluster version.
The node then does without the disks that are absent at that moment. Running members must still answer, at least one must, and floors stand. A true word needs none of that, but a false one then costs less.
Fences and marks follow as after any death.

A parting counts if its witness has met no boot in between, which rests on every boot needing that witness's answer. A trusted boot could commit a write with the disk that it had parted from,
unseen by the witness, and then be put back. So a disk that has a parting does without only the disks that it parted from. Partings were never deleted, so that limit would have lasted for ever.
A boot now deletes one once it has all its answers. Deleting it on the word is not enough, since the old copy still has it (`DropPartingWhileSilent`).

## What was shown

- The model holds in 13 searches of 60 million states in all, and in random walks. Eight controls fail as they should.
- 2,000 seeds from 300,000,000 add power cuts and the word to the other faults. None failed. They trusted a waiting node 27,918 times, and sent an old copy a stale word 6,397 times.
- Staged tests catch `trust-any-boot.patch` and `trust-skips-witness.patch`.
- Six processes with 12,000 groups and 1,000 writes a second missed 0.0% from 5 s after the command, with a node or a zone away. The absent nodes then rejoined. Each case ran once, on a crowded machine.

## Wrong guesses, and what is left

The model first took the word to be true of any disk that is not *at fault*, and lost writes in three ways. It never counted a twin as at fault. A fault ends when the group drops the disk, though that is still an old copy, which a lagging
member can elect. And such a disk may have had all its answers without reaching their floors, which a restart forgets. The rule did not change, but the meaning of the word did:
a disk has gone back until it has itself caught up. So the manual demands a `cluster wait` since any restore.

Two searches were given up for their size: twins with a fence and two restarts at 21 GB, and a move with any restart and any rollback at 13 GB. Narrower ones took their place.
No seed has both trust and payments, damage or a disaster. A floor from a disk that answered and then went away still holds up an election, trusted or not.
