# Intents after a loss

**Status:** in use. It replaces the choice in [95](95-audit.md) to join legs of different times.

## The problem

Transactions presume an abort: a group that holds nothing of an attempt has not committed it, or everyone has followed. A revival makes that false, and [acknowledged legs were undone](bugs/295-recover-drops-a-surviving-leg.md).
A group with no copy answers nothing at all, so [the others waited for good](bugs/303-intent-of-a-lost-group.md).

## Options

Only the last was built. The others were judged by reading.

| Option | Why not |
|---|---|
| Forget a decision only once all three copies of each group have followed it | A group takes 8,192 records. One node that is down would stop a busy home within a second. |
| After every `Absent`, ask the home for a statement | It needs no new version. But a statement waits for the home's own intents, so two groups can wait for each other. And a change names its request, not its attempt: an attempt that was given up would take a resend's commit for its own, and pay twice with no disk lost. |
| The command finds each fate first, and the revival appends the resolutions | It needs no new version. But intents and commits that are only in a log must be drafted outside the replica, and it changes the recovery rule. |
| The revival marks its intents, and only those are traced | It takes cluster version 10. |

## The choice

**The mark is the revival's time, after the cohorts of intents.** That record is read and written with each intent anyway, and goes with the last. The head has no new field.

**A trace reads history and the backlog, and waits for nothing.** It covers the times from the intent's vote to the revival, 256 KiB a step. A home asks about every account that the transaction changes elsewhere. Any other group asks about its *witnesses*: one changed account in each other group, which the coordinator names unless that is just the first leg's.

**The ledger refuses to make an inherited leg twice.** Two attempts at one request find the same commit. While either intent is there, that change cannot settle, so the second finds it in the backlog.

**A leg has the time of the others, or is not made.** The revival bars every earlier attempt, so the group cannot vote a second time. A home that finds a commit takes its time, whatever votes it is offered.

**What cannot be told is left to the operator,** since either guess can be wrong. The command proposes to complete: a credit that was acknowledged must not vanish by default. It undoes a leg whose witness has surely never voted.

## Wrong guesses

- That the home's history always has the commit. A first leg that only checks a condition leaves no change.
- That one witness is enough. On real nodes, with a lost payer, the command completed 10 fees of payments that the merchant's group had never voted on.
- That the clamp in `Books::commit` moves a leg to a later time. By reading, no step reaches it, since a commit is never before the vote that it counts. The second time comes from a second vote.

## How it is checked

Seeds from 9,400 million lose disks amid payments. Every seed with payments ends with `oracle/books/legs.rs`, which holds even where entries were lost.
In the first 300, 120 traces found a commit, and intents were reported in doubt 8 times. With the mark left out, seed 9400000073 loses a leg, and a staged test gets two times for one payment.
