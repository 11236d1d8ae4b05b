# 210. Standing prepares

## The problem

Nearly every payment credits one of a few accounts: a fee account, and a popular merchant. As an ordinary [transaction](79-transactions.md) it cost 3.4 log entries, 17.7 Raft messages and 20 events
on a transaction manager's one thread. A plain write costs 1, 6 and none. Payments peaked at under 30% of the rate of plain writes.

## The decision

It is two-phase commit with escrow, but that a busy account votes once, in advance, for all of one node's credits to it. That vote is a *standing prepare*.
The payer's group is then the only participant left, so its one entry commits the payment. Its change in history serves as a transactional outbox, and the credits follow in batches.
[The internals](../docs/internals/payments.md#standing-prepares) give the steps.

A plain outbox would break four promises. Each is kept by something that ordinary transactions already had.

| Promise | How an outbox breaks it | What keeps it |
|---|---|---|
| A later request sees all of a transaction | The payee is read before its credit arrives | The prepare holds a post's lock |
| Statements are final, and cuts balance | A late credit has an earlier time | The prepare counts as an intent, just after its last deposit |
| An overflow or a wrong type aborts | The payer has committed already | Escrow for 2^52, and a check when the prepare is opened |
| History expires safely | The outbox expires undelivered | `history expire` waits for the feed's watermark |

Two limits are new, and [the guarantees](../docs/guarantees.md) state them. One concerns a node that fails together with its neighbour, and the other a payer's group that loses two disks.

## The options

These figures are from a prototype without recovery: three nodes and 102,000 groups on 20 cores of a busy machine, at 20,000 payments a second.
Two runs are separated by a slash. The second was disturbed, so the CPU figures are better evidence than the latencies. Each row adds to the one before it, but for the last.

| | p50, p99 in ms | µs of CPU each |
|---|---|---|
| Ordinary transactions | 33, 100 / 96, 195 | 673 / 676 |
| Standing prepares, on the manager's thread, ended by each strict read | 4.7, 22 / 13, 56 | 513 / 476 |
| A strict read only pauses them | 5.6, 27 / 14, 39 | 547 / 483 |
| Payments skip the manager's thread | 3.0, 13 / 13, 33 | 457 / 441 |
| The payer's leg is drafted as a plain write | 2.6, 7.2 / 10, 35 | 453 / 440 |
| One batched vote first, and then the payer | 11, 96 / 8.7, 21 | 606 / 566 |

The batched vote needs no new recovery, but it takes two syncs in a row. The pause gained nothing that could be told from noise, so it was not built. A strict read ends the prepares, as a write does.

Four other designs were judged by reading.

| Design | Why not |
|---|---|
| Calvin and Aria | Sequencing in batches adds a wait, and ties all groups together. |
| Spanner | Its reads without locks rest on bounded clock error. |
| Chardonnay | Every commit must ask a central service for its epoch. |
| TigerBeetle | One log needs no votes, but one core then bounds all accounts. |

## What was built

These are exact counts for one write, over three replicas in the core (`lab/counts`). Each payment has two legs. The one under a standing prepare is among 2,000 a second to one account, and bears its share of the deposits.

| | Plain write | Ordinary payment | Under a standing prepare |
|---|---|---|---|
| Turns of replicas | 7 | 34.0 | 7.3 |
| Messages | 6 | 29.0 | 8.3 |
| Log writes | 3 | 15 | 3.2 |
| Turns of managers | 0 | 17.8 | 0.4 |
| Allocations | 10 | 485 | 72 |

Two of its messages are the neighbour's. The payer's entry is still a step that carries the whole transaction, and its legs run twice: once to check them, and once to commit. Credits settle one by one.

There is only one timing, and the host was so crowded that 16 to 30% of the CPU was stolen. Payments peaked at 37,000 a second and 411 µs each. Version 0.3.1 had reached 27,000 at 789 µs on a quiet host.
**When the CPU is saturated, ending the prepares is slow.** The fee account's group is hot, so its turns waited for 110 ms at p99. Its strict reads took 244 ms at the median, and its statements 156 ms.
Beside quiet writes, which were all served, only 7,600 of 20,000 payments a second were. The likely cause is that each read takes several of those turns, while payments wait and then fall back on the ordinary steps. That makes the pause worth trying again.

## Recovery

When a holder dies, some payers' groups have committed credits that nobody will deposit. The account's leader must find them, and must be sure that no more will commit.

- **The expiry makes it sure.** A payer's entry has no effect if it is dated after the expiry. So an entry in that group which is dated later still has seen every payment that will ever commit there.
- **The neighbour tells it where to look.** Before it pays, the holder tells the next node of the payer's group, and waits for an answer from memory. In a model, sending that in parallel with the payment lost credits.
  The two messages ride with Raft's, so no manager's thread sees them.
- **A sweep is for when the neighbour is gone too.** The prepare lists the ranges of groups in which its holder may pay, so the sweep does not depend on who holds them now.

## What went wrong on the way

- The first recovery raised the payers' groups past the expiry at once. That put ledger time up to a second ahead of every clock, and the simulator objected. A recovery now waits for the expiry, by ledger time or for a second by its own clock.
- [A revived account could be credited twice](bugs/700-credit-after-a-trace.md).
- A review found three more gaps by reading, which no seed had reached: [a late opening](bugs/703-late-opening.md), [an empty replica](bugs/704-sweep-waits-for-an-empty-replica.md) and [a debit that `recover` did not list](bugs/705-revived-payer-debits-alone.md).
- The simulator's books assumed that a payment which was answered leaves a trace in some group. One whose payer's group loses every copy within a few milliseconds does not. That is the second of the new limits.

## The checks

Two thirds of the simulator's seeds with payments use standing prepares, amid moves, deadlines, full disks, revivals, reads of several accounts and expiry. Its oracle demands that each committed payment is credited once, at its own time.
Staged tests place the failures that seeds seldom reach. Twenty-five mistakes are planted, 23 for the simulator and two for the ledger's own tests. Two of the 23 escaped at first: a neighbour that forgets too early, and a holder that ignores the time in its neighbour's answer. Each now has a staged test.
