# 231. Payments that can be found

## The problem

In a trial as a payments company's ledger, finding one payment among a payer's 100,000 meant reading its whole statement, which took 2.3 s.
A merchant's line said that three accounts had changed, and named none. Nothing recorded which certificate had made a write, and a repeated transfer returned no time.

## The decision

A statement can select the changes that wrote one key. Each change keeps its caller and its transaction's first account, and that account's change lists the legs.
[The internals](../docs/internals/payments.md#finding-a-payment) describe both.

## The options

Only the chosen ones were built. The others were turned down by reasoning.

| Question | Chosen | Turned down, and why |
|---|---|---|
| How is a payment found? | By the preimage of its idempotency key, which history has had since version 0.3. It takes no new bytes, and finds old payments too. | The time could be stored in the key's value. But the client writes that before there is a time, and clients of 0.3 compare it byte for byte. |
| Which changes list the legs? | Only the first account's. The others name that account. | With the legs in every change, a payout to 15 accounts would store 240 names, and each merchant would see the fees of others. |
| Where do the legs of a payment to busy accounts come from? | Its outbox, which has their names and amounts already. The list has one byte for each. | A whole list would store each of those twice. |
| How does another group learn the first account? | From its role, which has always named the home. | A new field would add the name to every prepare. |
| How does the caller travel? | In a field of the request, which the gateway overwrites unless a node has forwarded it. | A header would serve forwarding, but the name must reach the log and the intent anyway. |
| What does a repeat return in Python and TypeScript? | The time is in a new field, `paid_at`, and `time` stays empty. | The guide of 0.3 tells a repeat by its empty `time`. A program that ships goods only for a new payment would have shipped them twice. |

The digest that tells a resend from another write leaves the caller out. Otherwise a payment that was resent under another certificate, or across the upgrade, would be refused as invalid though it had been made.

## What it costs

A credit stores its payer's name and four bytes more, and the payer's change about ten bytes. With TLS each change also stores its caller's name.
Those sizes are worked out from the format. These are instructions in the core over all three replicas, counted by callgrind on `lab/counts`, with no caller. They include the flag of [the next entry](232-surveys.md).

| | Before | After | |
|---|---|---|---|
| A posting | 82,497 | 82,592 | +0.1% |
| A payment in two phases | 729,175 | 734,632 | +0.7% |
| A payment to a busy account | 169,868 | 174,082 | +2.5% |
| The same between accounts with rules | 179,331 | 183,508 | 5.4% more than without |

Among a payer's 100,000 payments, 201 lookups through Python took 3.4 ms at the median and 12 ms at p99, on a crowded machine. The whole command took 13 ms.

## What went wrong

- The selection was first to be a field that names the key. That would have made every operation of every request 32 bytes larger in memory, so it is a flag on the keys that a statement already has.
- The list of legs first borrowed the thread's spare buffer, which the ledger had out already. That cost a payment 24 to 45 allocations, so the recorder now keeps one.
