# A deterministic simulator

**Status:** in use. It runs the deciding code of a whole cluster from a seed, and checks every promise but the one on speed.

## The problem

Replicas have no ticks, so nothing retries by accident: a lost message that nobody planned for
stalls a group for good. Real processes reach such corners a few times an hour, and never the same
way twice. `crates/lab/sim` runs the production replica, applier, ledger, coordinator, liveness and
placement code from a seed, in virtual time, with models of the threads, the disks and the network.

    cargo run --release -p quillmark-sim --example simulate -- --seeds 100000
    cargo run --release -p quillmark-sim --example simulate -- --replay 17
    scripts/planted-bugs

## Choices

- **Model the threads, rather than run the real node on a fake runtime.** The node's threads are thin,
  and both they and the simulator call [the same wiring](26-wiring.md). The price is that the store,
  transport, scheduler and gateway are not run here at all.
- **Check causes rather than wait for their effects.** An entry must be durable on a majority when
  it is first taken as committed, and a vote when it is sent. No crash has to come at the right time.
- **Each seed has only some kinds of fault,** drawn independently, so that any may meet any other. Some seeds
  strike a node just as it votes, hands over or takes a step of a move.
- **A seed is up to four *storms*, each followed by a *lull*.** Brief faults end with their storm. Long absences (a node that is down, paused or
  cut off, a cut link, a failed mount) last through the lull, often past the repair time, and end only when chance says so.
- **Service is demanded while the fault lasts.** In a lull, every group with a connected majority must take a write, except in
  [the four waits](../docs/guarantees.md#the-waits). `waits.rs` decides that from the faults and the logs, and never from what a node says that it awaits.
  With one node away, others are also restarted, and must be back 5 s after they are ready.
- **The operator acts only where `waits.rs` says that one is needed,** by declaring a disk destroyed or by mounting it again. A dead machine
  is replaced only if fewer than three are left.
- **At most one disk of a group is at fault at a time,** judged from what the disks hold. That is the only limit on wipes, deaths and rollbacks. A disk may go
  back to any older copy, to one with a mark, to the sync before, or lose the ends of only some logs. A copy of a disk that was replaced may return,
  and [a clone](42-ordered-boots.md) may start while the original is paused.
- **Recovery is demanded in stages:** leaders and moves without any client, then a write and a read
  in each group, then equal copies, an empty budget and silence, and last an edit to the map.
- **Copies are damaged** in seeds of their own, which [another entry](48-simulated-damage.md) describes.
- **Orders that chance seldom finds are staged,** in `src/staged/`, under the same oracle.

The oracle holds every restarted replica to [the recovery rule](04-recovery-rule.md), whether or not its disk forgot anything:

| Check | Judged by |
|---|---|
| It is silent until each other voter has answered this boot, is destroyed, or has a mark whose fence still stood. | The committed membership and the latest map at the start of the boot |
| It casts no new vote in a term that those voters had stored, and helps elect no log that lacks a committed entry. | What was synced and committed |
| It never speaks if the map had dropped it before the boot, or if its removal was acknowledged. | The history of the map |
| No copy is discarded before its group has committed its removal. | The committed membership |
| Nothing is sent across a fence, and no mark overtakes a write. | Each message and each sync |

## What it found

Until disks could [forget a sync unseen](superseded/first-vote-floors.md), no seed broke a promise of safety. Nearly everything that it found was a cluster stuck for good. A
seed means something only on the commit before its fix, since a fix changes what the seed leads to.

| Seed | What happened | Fix |
|---|---|---|
| 600 | Followers ignored appends while their budget was full, of entries that only a commit could free. | Only entries that wait for the applier hold appends off, and the metadata group is never refused. a1ebda0 |
| 18, 60495 | A move's target died and there was no other node to go to. The dead node was then never given up on, so nothing else on it was repaired either. | The move is called off, and `Move` ends with `ABORTED`. 9f90c91, 8fcda82 |
| 2189 | A leader that had lost its vote resigned, and its last append overtook the resignation. The others believed in it until a client came. | Followers ask a silent leader that the map no longer wants. 548fac3 |
| 3238 | A stale leader ignored the vote request of a member that it had never heard of, and that member needed its vote. | It answers with a notice, and is deposed by the reply. 3ecfe2a |
| 3173 | A wiped node's file listed only nodes since retired. It heard its neighbours but had no address to answer to. | Every note carries its sender's address. 4eef1d3 |
| 10092 | After one lost notice, a follower of a group that was only read kept its entries. | Checks carry the settled index. a897c0a |
| 17668 | One edit gave up on three of the metadata group's five voters, because only the wanted replicas were counted. The map could never change again. | Every set of voters that a moving metadata group may have must keep its majority. 5791fbc |
| 66102 | A candidate that was behind made the two that were ahead campaign at the same instant, round after round. | They take turns. 4910597 |
| 55401 | The second fix above had a flaw: a replica that was called back counted as a voter throughout, so a second node was given up on while joint consensus still needed it. | After a call-back only one node may be missing. fd27c7a |
| 74272 | As in 2189, but the map had called the leader back, so nobody asked it. Only a client's request freed the move. | Followers also ask a leader that their own membership has dropped. a0c1ba8 |
| 86501 | Votes were split and the deciding member was void. The candidate gave the others 90 s to try, while they stayed loyal to it. | A candidate tries again after its back-off alone. 8d71906 |

The property test in `replica/tests/group/wire.rs` found one more: a forged vote that arrived before
the candidate's own sync panicked the Raft library (07313f7).

### Once faults were combined

The first version kept repairs apart from rollbacks, revived dead nodes by itself, and demanded progress only at the end. So it missed
[a lost write](04-recovery-rule.md), and all of these. None of them loses data. Each now has a test that failed before its fix.

| Seeds that failed | What happened | Fix |
|---|---|---|
| 6 of 3,800 | The uncommitted entries of groups without a majority filled a node's budget, and all its other groups answered `BUSY`. | Each group may hold one small request beyond the budget. Not counting stuck entries would have left memory without a bound. |
| 6 of 25,000 | A follower missed a whole move and believed in the removed leader for good, since it ignored that replica's word that it leads no more. | That one message is heard from anyone. |
| 1 of 25,000 | A fenced leader could still reach one follower. The other took that one for loyal, and never campaigned. | Nobody counts as loyal to a leader that is shut out. |
| 1 of 25,000 | One edit gave a node a replica and took back its old disk, which then had two of one group. The metadata group's leader stopped on the invalid delta. | That join is refused, and asked for again 200 ms later. |
| 1 of 25,000 | A stopping node took the metadata group's new member, a stranger to it, for dead. It left without its mark, and its groups waited. | A neighbour's silence counts only after 500 ms. The first fix gave every neighbour that grace, and so slowed stops on three nodes. |
| 1 of 30,000 | A stopping node took a mark that left out an absent member for enough, though that member had returned. | It stays until the mark is rewritten. |
| 2 of 16,000 | A move's target was lost while its source was given up on too. The source returned, but nothing called the move off. | The rebalancer looks for such moves at each step. |

## Where the simulator was wrong

- Killing a paused node dropped the snapshot that it had been sent, and never told the sender (1 of 25,000 seeds).
- It denied a wait to a restarted learner whose own log alone had made it a voter. That is the first wait.
- It expected a retired node's earlier disk to acknowledge its removals. A retired node runs only on its last disk, so the other has to be declared destroyed.
- It demanded that a dead node be given up on even if it held no replica. Such a node is nobody's
  neighbour, and there is nothing to repair. It now demands that no group has a live replica there.
- Its operator released waiting nodes only while a node was dead. A node that is given up on while
  it retires also stops for good, with groups still waiting for its word, so the operator releases
  those too. That wait is the documented one.
- Its model forgot outcomes exactly when the ledger did, and demanded a refusal from then on. When the
  ledger began to forget later (c4197e5), 28 of 30,000 seeds failed, seed 823 first. A refusal is now
  allowed in the same cases but not demanded, and a second run is still never allowed.

## How much it has run

On 8d71906, seeds 0 to 99,999 pass, at 720 a second on 29 threads: 63 million operations, 2.7 million
faults and 740,642 acknowledged removals. They had passed on 58fab04 too. The last two bugs above were
there all along, and came to light when a change of timing sent the same seeds down other paths. So
there are probably more of their kind, at about one in 50,000 seeds.

There were: [two more](superseded/forgotten-writes.md#two-more-from-the-simulator) showed after the next such change. On 667fe12, and again on d5429b5, seeds 0 to 299,999 pass.

Those runs were of the first version. Since faults were combined, a seed costs about 75 ms of one core. On bd836a1, seeds 0 to 299,999 pass.
[The release's checks](checks/release-checks.md) list the seeds that failed on the way there.

## Planted bugs

Each is a patch in `crates/lab/sim/planted/`. The script tries 500 seeds, 500 with damage, then the staged tests, and then all the seeds. [The last full run](checks/release-checks.md#planted-bugs) had 40.
Of the first 28, a seed within the first 100 catches 16, and a mark that overtakes the log's queue takes about 700.

Eight are caught by staged tests: `ignore-own-log`, `excuse-two-members`, `mark-while-silent`, `ignore-voted-out`, `no-floor-without-vote`,
`race-sync-while-joint`, `use-mark-of-old-fence` and `forget-boots`. The stagings of the second, third and fourth at first passed with
their bugs in place, and 3,000 seeds missed those too, so they were sharpened.

One bug is not caught: a follower that checks the index of a notice's `held` but not its term passed 3,000 seeds and every staged test. The patch that
is kept checks neither.

## Limits

- Two disks of one node cannot answer each other. If a group needs that while a third disk is at fault, no operator can safely help. Such a seed
  ends once its other groups have served, and is counted: about 1 in 100.
- No disk is ever full. In seeds from 700,000,000, chance says that a snapshot does not fit, and one node then [surrenders its copy](bugs/47-full-node-returns.md).
- A restarted replica is excused while any other member is away, even one that had answered it before, unless the lull itself restarted it.
- A log never forgets a record that a mark follows or that the state store depends on, since the real store reports that as damage.
- If a data group's last notice is lost and no link is reset, that follower keeps its last entries
  until the next request or review. The write that ends each seed hides this.
- A peer that forges a well-formed membership entry can still stop a node.
