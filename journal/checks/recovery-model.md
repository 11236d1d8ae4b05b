# An exhaustive model of recovery

**Status:** in use. `crates/lab/recovery-model` checks the rule by which a restarted replica rejoins its group. The rule holds in all 58
searches, which cover 576 million states. Each of their 70 *controls*, which leave out one clause or one assumption, fails as it should. On the
way the model found five ways to lose an acknowledged write in drafts of the rule, and one way to stop the metadata group for good.

    scripts/check-model            everything: about 25 minutes on 8 threads, and several GB
    scripts/check-model Mark       those whose names contain the word, with their counterexamples

`scripts/test` runs the small searches and their controls. Every result is in
[journal/data/recovery-model.csv](../data/recovery-model.csv).

## The problem

No disk can tell whether it has gone back in time, so a restarted replica asks the others what it may have promised. That rule had been
wrong several times ([the entry on forgotten writes](../superseded/forgotten-writes.md), [the entry on the first vote floors](../superseded/first-vote-floors.md)). The simulator did not notice, because the
sequences that break it are one or two dozen particular steps long. With one of its safeguards deleted, all 3,000 seeds still passed.

A first model had changes of membership take effect when they are appended, as in the Raft paper. In raft-rs they take effect when each
member applies them, and our moves have a learner and a seal besides. The worst fault below lies exactly in that difference.

## What it covers

It has one group, of three founders A, B and C and up to two newcomers D and E. A member is a disk. Any member may go without a step for
any time, which stands for pauses, partitions, downtime and lost messages.

- **Raft as we run it.** A leader sends entries before it has synced them, may commit on its followers alone, and may count an
  acknowledgement that its follower has since forgotten. Learners vote when asked.
- **Moves.** The map lists a newcomer before the group knows of it. The leader adds a learner, sends a snapshot, enters and leaves joint
  consensus, and seals. Only then does the map drop the old replica, which leaves a tombstone. Each disk learns of the map arbitrarily late.
  A second move may follow the first or overtake it, and may *recall* the old replica.
- **The rule as built.** That is answers with floors and unstored terms, the newest voter, being voted out, the read of the metadata group,
  fences with their marks and exceptions, and the operator's `cluster destroyed`.
- **Faults.** A process restarts, a disk is replaced by any earlier state of itself, or a disk is destroyed. One disk is at fault at a time.
  It stays so until all members at once have their answers, and have stored those terms and reached those floors.

| Failure | Meaning |
|---|---|
| `Lost` | A later leader lacks a committed entry. |
| `Split` | A term has two elections, or a follower applies another entry than the committed one. |
| `Stale` | A quorum would confirm a leader for a read, though it lacks a committed entry. |
| `Revived` | A replica speaks again after it has stored its removal. |
| `Stranded` | No path without further faults leads to a new write, with every disk back or with any one away. |

While a disk is away, four waits are allowed. A member restarted without that disk's answer or a mark. That disk set a floor which no
present voter's log reaches. That disk told a member of the metadata group that it was voted out. Or another member went back to before it had
its replica. Unless a second disk is at fault, `cluster destroyed` must end the wait.

| Searches | How many | States in the largest | Widest bounds, not all in one search |
|---|---|---|---|
| Floors alone | 5 | 5 million | three terms, two writes, any number of restarts, two rollbacks |
| One move | 12 | 69 million | two terms, one write, a restart, two rollbacks, a destroyed disk |
| Two moves | 4 | 25 million | one term, and one rollback or restart |
| Fences, with a move or without | 13 | 27 million | two terms, two fences, three edits, two rollbacks |

Every search also tries one more election from each state. Changes of membership are entries too, so a search without writes can still lose one.

## What it found

Each is now a control. The first two rows are one fault, in a clause kept from version 0.1. The next three were suspected from reading the design, and then confirmed.

| Control | The sequence | The cure |
|---|---|---|
| `OnlyVotersSetFloors` | A is elected with its own removal in its log. B acknowledges that log and goes back in time, and C and D answer it. A then commits on D and B's old acknowledgement, loses its vote, and so reports no floor. B and C elect. | A member without a vote reports its commit index. Its whole log would strand the group (`WholeLogFromAll`). |
| `CommitInMemory` | The same, but A also crashes, and remembers its removal and not the write behind it. | It stores the commit index before it applies its removal. |
| `OwnLogIgnored` | Only B and the fenced A know that D became a voter. B goes back to its mark, and does not ask D. | A replica's own log names the newest voter too. |
| `MissingAndExcused` | A newcomer that was never a voter may lack one answer. With another excused by a mark, it hears only from a member that knows nothing. | An excused answer counts as the missing one. |
| `MarkUnneeded` | B marks D's fence while it awaits only A, whose answer would have shown that D is needed. The map then drops A. | Only a replica that has ended its silence allows a mark. |
| `JointSendsEarly` | In joint consensus the leader is on one side only. It commits an entry that it has not synced, on C and B's forgotten acknowledgement, and crashes. The other side elects without it or C. | In joint consensus a leader syncs before it sends. |
| `VotedOutOnce` | A is voted out of the metadata group and recalled. It restarts, a lagging C tells it that it is out, and it waits to read a metadata group that needs its vote. | A seal that the map has overtaken does not count. |

The first came to light by accident. A control that let a leader propose its own removal failed, as expected, and its trace showed a state
that the real leader can reach a term later, by inheriting that entry. The search with two terms, which would have found it, had seemed too
large to run. **Read the traces of the controls, and not only their verdicts.** `JointSendsEarly` was missed by the first full run, in which no search
had a move, an unsynced leader, a rollback and a restart together. Other such combinations have not been searched either.

Three clauses proved needless for safety: that a leaver hands over before its removal is proposed, that a node reads the metadata group before it
*writes* a mark, and that a leader forgets acknowledgements when it answers. The first two stay for other reasons. The third is replaced by
a check in each heartbeat (`BlindHeartbeat`).

## Two processes for one disk

`checks/twins.rs` adds these searches to those above. A second process starts on any earlier state of a disk, and the first runs on. Either may restart, and is then the latest.
A boot becomes known only through an answer, a Raft message, the map, or a heartbeat that a mark waits for. Each control cuts one of those ways.

| Control | The sequence |
|---|---|
| `MapsTellNoBoots` | C is fenced. A's clone uses its mark, and commits with B. The fence is lifted, and C elects the original. That is [bug 3](../bugs/03-clone-forms-a-majority.md). |
| `MessagesTellNoBoots` | The clone needs no answer from a newcomer. The group makes that a voter, and it forms a majority with the original. The same happens if the newcomer is the one that is cloned, and lacks one answer. |
| `HeartbeatsTellNoBoots` | The clone deals with C, which is then fenced. The original marks that fence, restarts as the latest, and does without C's answer. |

It leaves out frames that reach the one process and were meant for the other, which the simulator has. The searches with a move have one term and one more election. Two terms were too many to search.

## A group that is revived

`revival/` has a state and steps of its own, since the map has two histories there. B and C are lost, perhaps after edits that A never saw. The group is revived on A, and repaired onto D and E.
The lost disks may start again, a node that was away may bring their map back, and A's disk may go back to any earlier state. `scripts/check-model revival` runs its four searches, which hold in 12 million states, and their nine controls, along with those of the next section.

| Control | The sequence |
|---|---|
| `NoLeap and HearsDestroyed` | B returns with a later version than the revived map has, and a newcomer deletes its replica. Or B and C never learn that they are destroyed, and serve. That is [bug 4](../bugs/04-destroyed-disk-returns.md). |
| `NoLeap` | A node that is not destroyed brings the same map. |
| `LoneSurvivorSpeaks` | A copy of A from just after the revival has nobody to ask, and elects itself. That is [bug 5](../bugs/05-old-copy-of-the-survivor.md). |
| `SoleVoterConfirms` | The same, once the copy's own metadata group has called its map current. |
| `NewcomersUnasked` | The map is current, but does not show that A has promoted D and E. |
| `SoleVoterIgnoresFloor` | D's answer shows the copy what it lacks, but a sole voter needs nobody's vote. |
| `SoleVoterWrites` | A acknowledges a write alone, and forgets it. That is [bug 10](../bugs/10-write-on-one-disk.md). |

With the leap, hearing destroyed disks fails no search, since here a ghost always gets the whole map from the node that it reaches. The simulator shows why that clause is needed too.
There is one survivor, one write after the revival, and at most two elections. The revival is one step, so the command's rounds and its choice between survivors are left to the simulator.

## The metadata group's own clause

That group cannot wait for its own word while it has a majority. `revival/metadata.rs` has D replace C, lets any log lag and any disks be lost, and revives the best log once every living member has stored the leap.
One search has two restarts, and demands that no living majority is left silent. The other restores any earlier copy of the survivor, and demands that it stays silent and that the old history elects nobody. They hold in 1.8 million states.

| Control | The sequence |
|---|---|
| `OwnLogDecides` | A restarted member's log knows of no living majority, and another's does. That is [bug 85](../bugs/85-newcomer-awaits-a-revival.md). |
| `OwnLogDecides`, `LeapUnnoticed` | The copy's log knows of a majority with C, which lags and elects it. That is [bug 87](../bugs/87-old-copy-and-a-laggard.md). |
| `NobodyAsked` | Every other member is destroyed, so nobody brings the copy the leap. |
| `LeapUnspread` | C answers the copy without having stored the leap. |

It has one move, three voters and no terms, so logs never diverge.

## Newcomers

`checks/newcomers.rs` has two later clauses. A replica that is newer than a standing fence does without that disk's answer, and its controls skip any fence (`NewcomerSkipsAnyFence`) or do not confirm it.
And a learner may be made a voter before it has its snapshot, as the metadata group's leader does with one that is stuck.
Any member that knows it for a voter may then give it a copy of what is committed. Without that step the group is stranded once its leader is away (`OnlyLeadersCopy`), which is [bug 114](../bugs/114-empty-voter.md).
With it the searches hold, the largest with two terms and a rollback, in 101 million states.

## Partings

`checks/partings.rs` lets one member [part from another](../bugs/80-clean-stop-as-a-zone-fails.md#partings) at any time, run on, restart, be cloned, and go back to any earlier state, the one just after its parting included.
These searches are not in the counts above.

| Control | The sequence |
|---|---|
| `NoWitness` | B parts from A, restarts, commits with A, and is put back to its parting. |
| `PartingOvertakes`, `PartWhileSilent`, `PartingWithoutAnswer` | As for a mark. |
| `FencedWitnesses`, `MarkAfterParting` | B has a parting from A, and a mark for C. One boot uses the mark, and commits with A unseen by C. The fence is lifted, and the next uses the parting. |
| `NewcomerWitnesses` | A later boot needs no answer from a newcomer, which then knows nothing of it. |
| `MarkOutranksParting` | B takes the floors of an old mark that does not count, and not those of its parting. That is [bug 191](../bugs/191-mark-hides-a-parting.md). It shows only if a fenced disk answers, as a real one does. Only two searches let it. |
| `CommitsTellNoBoots` | B parts from the leader C, and is cloned. C has already sent D the entry that makes it a voter, and the witness gets that only after it has answered. So the clone never asks D, which counts a vote of the original. |

The last needs D to learn that the entry is committed, and not of the clone. The other searches allow that, since they let a member apply a change with no message at all.
A real one hears it from a leader that has had the witness's or the clone's acknowledgement, and every frame waits for its sender's roll. So the searches with partings and twins assume that much, and partings are safe only because of it.

The rule holds in all of them. The largest, in which the leaver is cloned, has 31 million states. Leaving out the read of the metadata group failed no search with one move. That clause is there for a destroyed disk that still runs, which this model lacks.
Only one disk parts, and from one other at a time. The searches with a move have one term and no writes, so their only entries are the changes of membership.
With a move, any disk may restart, or any go back, but only the one that parts does both. With fences, only that one is at fault. Searches without those limits, or with laggards besides, ran out of 14 GB. They had found nothing by then.

## Trusted disks

`checks/trust.rs` adds the operator's word that a running disk has not gone back in time. [Entry 83](../83-trusted-disks.md) has its controls and results.

## Relayed answers

In `checks/relays.rs` any answer may go through other nodes, so that the requester does not meet the responder's boot. The rule holds in five searches with twins, partings and fences, of 42 million states in all. None has a move.
A write is lost if the responder does not store the boot that asks (`RelayedBootUnstored`), or does not count it as met (`RelayedBootUnmet`).

## Five voters

`checks/five.rs` has five founders and one newcomer, and lets two disks be at fault together. `scripts/check-model five` runs it. These searches are not in the counts above.

| Control | The sequence |
|---|---|
| `OldBootsCount`, `NoRollsInFrames` | A leader counts an acknowledgement that was forgotten before the next was given. That is [bug 830](../bugs/830-forgotten-acknowledgement-among-five.md). |
| `OldVotesCount` | The same with a vote, which gives a term two leaders. |
| `ThreeOldest`, `AllButOne` | A restarted member does not ask all four others. |
| `MarkTellsOne` | B marks the fence of A when only C has it too. Both go back to before it, and commit with A. B then goes forward to its mark, and C is destroyed. So among five, two others must have the fence. |

A search of a whole move ran out of 9 GB, even with its first change done and only one disk that may go back. So each of the move's four changes has searches of its own, which begin with all members holding the changes before it.
They let any disk go back and any be destroyed, or else a follower and then the leader go back. For the seal that second search ran out of 7 GB, having found nothing.
Only the random walks have a member that lags by several changes, or a move beside a write, a fence or a parting.

## Options

- **A search of our own, or Stateright.** The first model was already written as plain states and steps. `Stranded` needs a second search
  from every state, which is easy that way. Our search is 120 lines on `rayon` and `dashmap`, so Stateright was not tried.
- **Every vote as a step, or whole elections.** One move in two terms had 6.8 million states with no fault at all. With an election as one
  step it had 2.3 million. Separate votes remain in the searches that are about them.
- **Random walks** reach what no search can: two moves, four terms, two fences, two rollbacks and a destroyed disk together. They are weak
  evidence. 600,000 walks missed `JointSendsEarly`, and even their crude control takes millions of steps to fail. In the walks with two
  successive moves it failed in one run and not in the next, so those walks run without a control, and their passing says even less.

## What it leaves out

- **It shares no code with the node.** The two were compared by reading, and a change to one must be made in the other. The simulator runs the real code.
- The bounds are small. Searches with a move mostly have one term, and a leader that syncs before it sends. A move and a fence meet in one term only.
- The metadata group is a linearizable register, except in the searches in which the group is the metadata group and must recover without one. Those
  have three voters, and assume that whoever holds a change of membership can get the map that started it.
- There is no pre-vote, leader transfer, parking or log trimming. A snapshot is a committed prefix of the log.
- A request and its reply are one step. Appends may outlive their leader, but a request for a vote does not outlive its sender's boot.
- A member takes the terms of its answers when its silence ends. A parked replica takes them when it next wakes.
- A disk goes back as a whole. A log that loses an entry and keeps a later mark is the store's to detect ([the entry on overlapping syncs](../14-overlapping-syncs.md)).
- Outside `revival/`, no group loses most of its disks, and a disk that is declared destroyed never speaks again.
