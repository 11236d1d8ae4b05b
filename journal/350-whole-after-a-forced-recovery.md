# 350. Whole transactions after a forced recovery

**Status:** in use. It extends [260](260-late-credits.md).

## The problem

`cluster recover` could still create or lose money in three ways.

1. The survivor has a decision that never committed, and the other groups have undone their intents ([bug 900](bugs/900-revived-decision-loses-its-legs.md)).
2. The survivor lacks its whole share of a transaction that did commit. This is by far the most common, and for accounts with rules no write could mend it ([bug 901](bugs/901-no-way-to-balance-the-books.md)).
3. The survivor has one attempt at a request, and a payee gets that credit and another attempt's ([bug 762](bugs/762-resent-payment-credited-twice.md)).

## The options

They were judged by reading, and only those in bold were built.

| For | Design | Why not |
|---|---|---|
| 1 | Never ask the home last | That saves a busy home one entry in two, and a payment to a warm merchant rests on it. |
| 1 | Undo the home's legs | A prepare that still stands may deposit the same payment's fee, so the books would be wrong the other way. |
| 1 | **Make the other legs late** | A late debit may break a floor. |
| 2 | Have each revived group sweep all others | That reads every group once for each revived one. An audit reads each once. |
| 2 | Infer a lost payer's debit from the credits | A first leg may be a mere condition, so the wrong account could be debited. The idempotency key is lost too, so the client's repeat would pay twice. |
| 2 | Repair within `recover` | It would read all history before the command ends, and take back acknowledged credits under a `--yes` that was given before anyone had seen them. |
| 2 | **Let `audit` complete or reverse** | It is one more step in the procedure, where a plain `audit` already stood. |
| 3 | Deposit no unconfirmed credit, and leave all to the reconciliation | It is the simplest. But a recovery that has lost nothing would then date acknowledged credits late. |
| 3 | **Leave a record of each unconfirmed credit** | It is kept for good, at about 60 bytes each. |

## The decision

**One step makes every late leg,** whether a revived group or an operator asks. Its record has the transaction's time, id and account, so the two never both make a leg.

**A late leg's money always moves, and its other writes only if its conditions still hold.** A late put could otherwise replace a newer value, and a late release could free a hold twice.

**The repair is arithmetic on history.** Each account should have had what the first account's change lists for it, or nothing if that change is lost. The difference is added.
The repair's own changes count next time, so a run that is interrupted needs no state.

**It guesses nothing.** It completes a transaction only if the amounts that it can see sum to zero, since a lost leg may have moved money between two keys of its own.
It leaves alone the first two minutes of what it reads, where a resend's other legs may be out of sight. The ledger also refuses to reverse a change that was itself made late.

## What remains

A group that has lost its vote loses all of that leg but its amount. The home's decision has the whole leg for a few seconds more, but the group's answer does not say that it had no intent, so that chance is not used.
A completed leg's other writes are then lost without a word, though `audit` lists the transaction.

## How it is checked

Every seed with payments that recovers from its disaster now ends with a repair, after which its money must sum to zero. Seeds from 9,490 million also ask the home last. All 1,600 such seeds that were run have passed.
In 144 of them the audit had listed something, and 44 transactions had lost a leg whose writes were stored nowhere.
Only 2 legs in all were made late by a reconciliation, since that takes a leader which is cut off just before its followers are lost. Staged tests place that.

Five mistakes are planted. One escaped at first, since the staged test of bug 762 had delivered an older payment's commit in place of the one that it had held back.
