# 400. Remembering the span in which a group was idle

**Status:** in use, in `ledger/idle_span.rs`. It fixes [bug 990](bugs/990-sweeps-collect-from-every-group-written-since.md).

## The problem

After all nodes restart under payments, each standing prepare is recovered by a [sweep](302-sifting-a-sweep.md). A sweep passes over a group whose head shows no change since the last deposit, and an entry beyond the expiry.
A build that counted why each group was not passed over showed that the first condition failed for two groups in five, because clients had written to them since the restart.

## The options

| Option | Verdict |
|---|---|
| Put the time of the last payment in the head | It costs every head bytes, and payments resume after the restart too. |
| Have the node search the group's history, without an entry | It needs a seek in the store for each group and prepare, in the apply pool. |
| Remember the head from before the first change | It misses a group whose first dated entry is that change, which is the usual case for a group that a client has woken. |
| **Remember the last change before the first new one, and the time of the entry that made the new one** | Chosen. It takes 24 bytes for each replica. |

A payment is never dated before its entry, and a group's time never falls. So if that entry is beyond the expiry, no payment under the prepare can follow. The span comes only from stored drafts, which two replicas have agreed on, and it has a checksum.
A change counts as new if its entry lies beyond the log that the node started with. That choice bears on no answer, since any span is true.

## What it gained

These are single runs of `payments-restart-all` with longer windows, at a tenth of the scale, and so with 40,000 groups. The machine's load average was about 100, so only the counts mean much.

| Groups that the filters were asked about | Before | After |
|---|---|---|
| Passed over by the head | 171,900 | 186,600 |
| Passed over by the span | | 96,600 |
| Collected from, since they had changed | 128,000 | 4,100 |
| Collected from, since they had no entry beyond the expiry yet | 3,000 | 11,800 |
| Seconds from the first page to the last | 7 | 5 |

The rows include pages that were postponed and asked about again. Collections fell to an eighth. In both runs all payments were served from about 10 s after the start, which on that machine was the time that loading and elections took.
A run at full scale was void, since the host took up to 46% of the time.

**The first try gained nothing.** It began the span only for copies that were loaded from the store. In a young cluster most groups have no stored copy yet, and are rebuilt from the log.

**The second failed seed 800000013,** which the payments' own seeds did not cover. It told the applier of the log's end by sending the head again, and so undid the simulator's substitute for that head. A task of its own now tells it.

A sweep that follows the loss of two nodes, with no restart, gains nothing from this.
