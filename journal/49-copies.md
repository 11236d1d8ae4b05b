# Whoever takes a copy proves it

**Status:** in use. It replaces [the scrubber's comparisons](33-scrubber.md), and the caveats, witnesses and shelves of [bug 98](bugs/98-laggard-gets-a-damaged-copy.md).

A snapshot's receiver adds up what it stages, and takes it only if that equals the sums in its head. The scrubber only proves its own node's copies.
The decisions are in `core/copies`, as functions over what each node says of its copy, and the node and the simulator both call them.

## The problem

A copy could not tell whether it was sound. So before a snapshot the sender's was compared with another at an agreed index, and where that was impossible the debt was tracked:
by caveats, witnesses, landmarks, shelves, doubts and suspensions. Each fix added one of those, and seven bugs were still open: 164, 257, 259, 265, 268, 275 and 277, which lost data.
The rules lived in the node, the store and the command, where the simulator could not reach them.

## The choices

| Question | Choice | What lost, and why |
|---|---|---|
| Who proves a snapshot? | The receiver alone. Its refusal has the sender prove its own copy. | The sender too, as it reads. After a resumed transfer it would have to read the first part again. The refusal costs one more reading, and only when something is wrong. |
| A transfer that resumes after the receiver's restart | Its tally is stored with the last key. | Reading the staged part again, which for a large group outlasts the sender's patience. |
| When does a damaged copy stop? | Once another voter's has just been proved, and only if there is room for a second copy. | At once. Three damaged copies would then stop a group that can still answer nearly everything. |
| What if none arrives? | It resumes by itself. | An operator's order, as before. That was bugs 265 and 275. |
| Is a failed proof stored? | Yes, as a mark that leaves the copy in service. | Memory only. A restart would silence the alert until the next pass, a day later. |
| How does a rule get its proofs? | It is given reports without any, and names those that it needs. | Proving every copy first, which reads three where one is enough. |
| A copy that is replaced before its group is adopted | It is shelved, and only an operator deletes it. A snapshot that is not urgent has its group adopted first, so this is rare. | Deleting it once it is found equal, which would keep the old machinery for one upgrade. |
| Retiring a node that cannot say what it has shelved | Refused until its disk is declared destroyed, but only in a cluster that version 0.2 has run. | Refusing everywhere. A new cluster can have no shelved copy. |

A stopped copy that is let go stays *held* in the store until its applier has started afresh. Otherwise a write that the store had refused could pass for one that it took.

## What was shown

Each of these tests in `black_box/wrong_values.rs` was run once against 79fb89a9, and passes now.

| Bug | On 79fb89a9 |
|---|---|
| `get` with a damaged leader | It did not give 100. |
| 164 | A copy stayed shelved. |
| 257 | The group stayed at two copies. |
| 259 | The learner kept its copy. That test damages the learner, since no earlier release can be linked. |
| 265, 275 | The group did not answer within 30 s. |
| 268 | The guarded write ended as `OUTCOME_UNKNOWN`. |
| 277 | `get` did not give 100. |

## Wrong guesses

- **That any voter with a sound copy can send it.** A stopped copy first waited a minute whenever one was in sight. But a replica that a move has voted out learns of that late, or never.
  With all three staying copies stopped for its sake, the group served nothing for that minute: bug 275 again, only shorter. The test for 275 found it. A copy now waits that long only for a leader, and otherwise 5 s.
- **That a lost write always leaves a trace.** If the next write to that key is drafted before the first is stored, it never reads the older version, and overwrites it. The copy is then right, and proves so.
- **That a head shows at start-up whether its group needs adoption.** After a kill, a group's first writes may be only in the log, and its head then looks like a new group's. Such groups were passed over until the scrubber met them.
  A run that upgraded a live cluster of 79fb89a9 showed it. A copy with no receipt now stays listed until it has stored its log.
- **That shelving makes any repair safe before adoption.** A leader sent its copy to a laggard even when it was known to differ from the third's. The two then outvoted the sound copy, and `scan` and `export` gave 9 for 8 with exit code 0.
  Version 0.2 had held such a snapshot back. The simulator damages no copy before its adoption, and the old tests had moved to groups with sums, so only a second reading of those found it.
  The leader now compares the copies at hand first, and sends nothing while they differ. Two independent copies that differed were also read again every second while the third was away, and `status` did not name them.

## What is left

[Entry 81](81-unadopted-copies.md) closed the gaps before adoption and at the metadata group's only voter, and says what remains of those.

- With the same damage on two copies, they agree on a wrong answer until one of them is proved.
- A member that gets its group's first old entries only after the upgrade, and then leads before the group is adopted, learns of that from its scrubber or from a move.
- A damaged mark is lifted only by a sound proof, so a copy that nothing can replace is read again and again, for at most a quarter of the time.
