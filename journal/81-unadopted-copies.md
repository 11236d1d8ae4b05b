# A copy without sums needs a second copy's word

**Status:** in use, in `copies/confirmation.rs`, `backup/unadopted.rs` and `coordinator/map/store.rs`.

## The problem

A group that version 0.2 stored cannot prove a copy until it is adopted. [Entry 49](49-copies.md) left six ways in which that could end badly, and each had been given a mechanism or a note.
Most had one cause: a copy could be passed on unchecked, and then agreed with its offspring in everything. The simulator damaged nothing before adoption, so none of this had met a fault.

## The rule

**An unadopted copy is passed on only once another voter's has been found equal, and is deleted only by an operator.**

- What a copy holds beyond its running sums is the same at every index. So a laggard's own copy can confirm its leader's, and no third is needed.
- The snapshot's header states that surplus, and the receiver proves what arrives against it.
- The rule is asked anew for each snapshot. The leader's memory of a dispute now only spares a reading.
- A backup or an export takes what an adoption would: two independent copies, or three.
- A removed copy is shelved like a replaced one, and a retirement waits for a shelved copy.

| Option | Outcome |
|---|---|
| Store disputes, and mark each unchecked snapshot | Not built. That is version 0.2's caveats again, and reads would have to consult them. |
| Never send an unadopted copy | Not built. Adoption needs a commit, which may need the snapshot. |
| The receiver asks a second copy, after staging | Not built. A disputed group would be sent again and again, and its sender would wait for a whole reading. |
| Wait for a voter that was given up on, in place of shelving its copy | Not built. Its groups would stay at two copies until an operator came. |
| **The sender asks, and the header states the answer** | One more field on the wire. |

It costs availability, where it gave wrong answers. A laggard that has had no entry since the upgrade cannot be compared, so its group waits while the third voter is away.
A backup exits 1 where a copy's offspring was all that confirmed it. A node that missed the whole upgrade keeps its old copies until they are discarded.

## What the simulator found

Seeds from 900,000,000 damage unadopted copies, and put adoption off until a snapshot or the end of the storms calls for it. An operator accepts a sound copy in a dispute.
Of the first 1,500, none gave a wrong answer, but 58 left a group stopped or unmended. Each run of ten ended at its first failure, so all counts are low.

| What happened | Fix |
|---|---|
| An accepted copy stored alone, and then drafted a later entry. It told only of that draft, so the damaged copy was never outvoted. That could befall adopted groups too. | A member that stays contradicted tells its stored receipt after every other try. |
| With all three nodes up, a damaged leader lost the vote, but could neither store the adoption nor supply the laggard whose receipt was needed. | It stops its copy. |
| An operator's choice could not be committed without a snapshot, which the dispute held back. | That choice confirms the snapshot. |
| Two copies differed on their very first entry, so neither got a receipt, and neither could be accepted. | An adoption that changes no sums lets the chosen copy store alone first. |
| A copy with a bad head, one outvoted before its first receipt, or one whose log had gone astray, was awaited for ever. This came with the new rule. | Only a copy in service is awaited, and never the receiver's. |
| A last copy went unconfirmed, and one read went wrong on its way. | It is read twice, and proved against the first reading. |

**A wrong guess:** that only a follower need tell its stored receipt, when asked. An accepted leader has the same trouble, and nobody asks it.

## A crash between adoption and proof

An outvoted copy is replaced once it fails a proof. Two crashes left that to the scrubber, though neither led to a wrong answer.

| Crash | Why no proof came | Now |
|---|---|---|
| The copy's own node, once the adoption was flushed | A start listed only the copies whose heads were not adopted. | The list is stored, a record to a group. `a_damaged_copy_whose_node_crashes_between_adoption_and_proof_is_replaced` fails without that. |
| The leader, before it had asked for the proof | A copy that was read in the present term was left to its leader, and a quiet group may keep its term for long. | A reading counts only if it came to the sums that the copy has now. This was found by reading, and has no test. |

So a group that is written between its vote and that comparison is read twice. One record for the whole store was the alternative, but every start would then read all copies while one group is disputed.

## The map

The same holds for [the map](54-map-sum.md): a sum that it computes itself proves nothing. Each edit already stated the sum that it leads to, but only the nodes that applied it looked.
A node now holds its map to that sum at its start, every second, and before it plans an edit. A map from version 0.2 has none, so a leader first compares it with the metadata group's records.
The metadata group's sole voter accepts its copy only if the records restore to the node's very map.

## Five seeds that had failed

| Seed | Cause | Outcome |
|---|---|---|
| 800000485 | A scan's seek was counted as memory. | Fixed. |
| 800132232 | An empty disk was declared destroyed before it had a map, and ignored the note that said so. | Fixed. It passes on 85978aff with that change. |
| 800228957 | A vote was synced, and first sent after a crash. | The oracle was wrong. It passes on c776bdfd with [that change](checks/changed-tests.md). |
| 800230545 | An old disk held a dropped replica, with entries that `recover` had displaced. | The same. |
| 800257328 | Two copies had bad heads. One led, and no longer had the entries that the sound third lacked. The other had them, but a stopped follower is never handed the lead. | **Not fixed.** No answer is wrong, and the group stays stopped. |

## What is left

- If every other voter's copy is destroyed, out of service, or has had no entry since the upgrade and needs a snapshot, the last goes unconfirmed. The simulator withholds such a copy if it is damaged.
- Two copies to which version 0.2 gave the same damage still answer reads together. They are adopted if the third is given up on, or replaced for its lag. It is then shelved.
- Nothing covers a head that has no receipt, and no seed damages one. The simulator takes no backup of an unadopted group.
- The comparison of a map from version 0.2 with the metadata group's has no test in which they differ.

## Two later findings

In seeds 913000206 and 913004972 a damaged leader differed from one follower, and was cut off from the other, which could have settled it. Such a leader now makes way after three vain drafts, if a follower sees the missing voter (`replica/member/roles.rs`).
Without that condition, two copies that wait for a dead third would pass the lead back and forth. `a_leader_that_differs_from_one_follower_and_is_cut_off_from_the_other_makes_way` fails without the rule, and both seeds pass with it.

Seed 900100024 fails on e72ecd91, and is **not fixed**: a right copy fails its proof. All three copies had been damaged, and an operator accepted the one that had a single wrong read pending.
By the trace alone, the measurement for that acceptance met the wrong read, so the adoption stated a wrong surplus. Measuring the accepted copy twice should cure it.

That fault, the one of 800257328, and the last copy that went unconfirmed have [since been fixed](checks/simulator-for-0.3.md#fixes).
