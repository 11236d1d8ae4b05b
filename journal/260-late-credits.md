# 260. Late credits after a revival

## The problem

A payment under [standing prepares](210-standing-prepares.md) is one entry in its payer's group. A revival commits a survivor's whole log, even entries that had never committed.
If their prepares had ended meanwhile, the payers were debited and nobody was credited ([bug 705](bugs/705-revived-payer-debits-alone.md)).

## The options

They were judged by reading, and only the last was built.

| Design | Why not |
|---|---|
| List the payments, and leave them to the operator | That was the first answer. The books stay unbalanced until someone acts. |
| Cut the log before the first payment that is not known to have committed | Most such payments have committed, and have their credits. The books would be unbalanced the other way, and acknowledged writes would be lost. |
| Ask the payees first, and cut the log before the first payment that lacks a credit | A payee's group may be lost in the same disaster, and wait for this revival. A recovery that is under way may also have collected nothing, and deposit that only later. |
| Turn those entries into inherited intents | Later entries in the log depend on their effect, so acknowledged writes would get other outcomes. |
| Have the command make the missing credits | The list is gone once the group is revived, so a command that is interrupted would leave them missing. |
| **Have the revived group make them** | A credit gets a later time than its debit. |

## The decision

It is forward recovery, as in a saga. The survivor adds one entry to its log as it is revived, if the log ends in payments that it does not know to have committed.
That entry begins a *reconciliation*, which is stored among the group's standing prepares. So every later leader takes it up, and no cut after the revival is taken before it has ended.
[The internals](../docs/internals/payments.md#standing-prepares) give the steps.

Three rules keep a credit from being made twice.

- **The search waits** until the payee's group has no prepare or intent from before the revival. Until then the credit may still come in the usual way.
- **It goes by the request id, up to the time of the revival.** The client may have sent the payment again, and that attempt may have committed in entries that are lost.
- **The payee's group keeps a small record of each late credit for good,** so a step that comes twice does nothing. A search of history within that step was the first plan. But a large backlog would have kept it from ever ending in one step.

## What remains

[Entry 350](350-whole-after-a-forced-recovery.md) has since closed the two gaps in the money that are described here.

History is final once it has settled, so no design can put a credit at its payment's time. A cut between the two times does not balance, and `audit` lists the payment.
The opposite gap is not closed either. A payment that the survivor lacks keeps the credits that were deposited, and no group that is left knows its payer.
The credits of warm merchants, whose groups had voted, were left out at first ([bug 840](bugs/840-warm-merchant-gets-no-late-credit.md)). Other legs that had an intent are still not made up for. If the home was asked last and only the revival commits its decision, those intents may have been undone, and `audit` lists the transaction as it always has.
