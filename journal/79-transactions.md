# Transactions, and where they wait

**Status:** in use. [Step links](92-step-links.md) carry the steps, and [Payments under load](93-payments-under-load.md) has what they really cost.

## The problem

A payment with a fee took four writes, and a crash between them left it half done. The protocol was settled by a model beforehand: prepare
in all groups at once, answer at the greatest vote, decide in the first leg's group, and then resolve in the others. What was open is where its parts live,
and what they cost a plain posting.

## Choices

Only the first form of each was built, so the others have no numbers.

**One manager for each node, and nothing in the replica.** The model coordinates inside the home's leader, and loses that with its term. But it also lets a deposed
leader go on, so nothing can rest on the coordinator's leading. Waiting, the gate, timers and coordination are therefore outside the replica, which gains no state and no timer. It hands back
a request that is held, and reports what an entry with steps has left. The price is two more hops between threads for each step, and one thread through which all of a node's steps pass.

**No step is repeated.** A task that loses a reply ends. The group's leader then finds the intent or the decision by a survey, which is an ordinary read. So recovery has one path, and the
tasks for a dead merchant cannot fill a node's bound.

**A lock holds totals.** It has a count, the sums of debits and of credits, and the floors with their counts. So 2,000 pending credits cost what one does. Deadlocks need the holders' deadlines too. Their least
cannot be kept as holders leave, but their mean can, and that is enough: only those in a deadlock stay, and the last of those is not before the mean.

**A step is opaque bytes.** Its first byte says whether it reads, begins work or ends it. So the public API has one field for it, and those who carry it need no decoder.

**An attempt also names its process.** An id and a time of birth are not unique. After a clock has been ahead, all counters creep up from the same number, and two nodes can give two resends one time.

**Only entries, steps and vote floors carry ledger time,** and not every frame. That is enough while nothing rests on a follower's promise. A cut must then tell every node its time.

**A cut's time also needs the map's version.** A majority of a stale map's replicas may have been replaced. But the joint membership passed through two of them, so each node reports the latest move that any of its logs has named.

**A decision is forgotten after 10 s,** unless its home's next payment takes it first. That is a fifth entry for two quiet accounts. Without it, a failover would find a decision in every group that ever paid.

## What it costs

A group without intents looks nothing up. In a hot group, on one thread of a busy machine, over a store in memory (`--example drafts`, one run each):

| | To draft, µs | To store, bytes |
|---|---|---|
| A posting of 200 bytes, with history | 1.1 | 479 |
| A leg that posts, prepared and resolved, with history | 4.9 | 285 |

65,000 payments a second through one account allow 15 µs. A fifth of the leg is the allocator, since steps are decoded into owned messages. The real store's share is not measured.

## What went wrong

- **A wrong value could be stored with a right receipt.** A post returns no sum. If the posts of an entry cancel out, a value from a bad cache is written back, and the sums do not move. Two seeds of the first 700 found that.
  The receipt of an entry with steps now covers its changes.
- **A read of several hot accounts starved.** Each gate kept back what was born after its own shutting. So a payment passed one gate, was kept behind another, and its intent blocked the read until both opened.
  The gates' rests also fell out of phase. A reader now names one time for all, 5 ms ahead, and may borrow one rest.
- **A bad cache could stop a copy for good.** A malformed record stops its copy, which resumed and read the same cache again. Before history and intents, hardly any record was both looked up and decoded.
  With two copies so stopped and the third behind, a group never served again, in one seed of 5,000. A copy that resumes now makes its next 255 drafts past its caches.
- **Held writes woke one another.** Each try is an entry with steps, which counted as progress. Only the end of an intent does now.
- A held read was at first passed on from one copy, since to wait is never wrong. But a statement takes its time from that reply, and a deposed leader's is too old.

## What is left

- An intent's room on the disk stays reserved on every member. But one that has just restarted or taken a snapshot counts it only from its group's next step or term.
- A follower that is sent a payment prepares the other legs before it learns that it does not lead. They are aborted at once.
