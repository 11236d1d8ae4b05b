# A transfer keeps its key with the payer

**Status:** in use.

## The problem

A request id protects a resend for a minute at most. A service that crashes, or is told that the outcome is unknown, needs longer.
The earlier example paid in two steps, with marks and a script to mend restores: 289 lines of Python. A new user's trial left 57 of its payments half done by killing the service.

## Where the key lives

| Option | Verdict |
|---|---|
| A key of the payer's, `payment/KEY`, which the transaction expects to be missing and puts | Chosen. It needs nothing of the nodes, and is in every backup. It costs one record for each payment, and no round. |
| The request id, made from the key | Not built. Ids are forgotten at their deadline, and the same id with a new deadline is refused. |
| A search of the payer's history | Not built. History expires, and a search is no condition, so two callers could both find nothing. |
| One account for all keys, so that they are unique across payers | Not built. It would be in every payment, and grow for ever in one group. |

The key holds the payees and amounts as text, such as `30 to shop, 1 to fees`. A hash would tell a reused key too, but could not say what the other payment was.
The memo and the floor are left out, since a retry may well word its memo anew. Rust and Python must write the same bytes, and a test has one repeat the other's transfer.

A failure stores nothing. To remember a decline would take a second write, and a caller that wants that can make it.

## Traps that shaped it

- **Of several legs that fail, any may be named.** So the repeat of a payment to a merchant who has since closed can be told "closed", and its caller would conclude that nothing was paid. After an abort in any leg but the payer's, the clients read the key.
- **A dict of legs creates money.** `{payer: debit, payee: credit}` keeps only the credit if the two are the same. Python takes lists of pairs, and refuses a dict.
- **0 means "choose" on the wire.** A read may report the time 0, and `get_at` of that would have given today's value. The clients send 1. A reversed statement also pins its lower end, so that expiry between two pages is an error and no silent loss.
- **A ledger time does not fit a double.** The command prints it as a string.

## Floors

The clients' floor is 0 unless the caller lifts it. The command has none unless `--floor` gives one, as with `add`. One default for both would be tidier,
but a library that overdraws by default is the worse surprise, and two commands that differ are the next worst.

## Holds

| Option | Verdict |
|---|---|
| Move the money to one account, `holds`, with a key for each expiry | Chosen. `balance` alone adds up to zero, and expiry scans only what is overdue. Its credits are posts, and its keys differ, so holds do not wait for each other. |
| Move it to a key `held` of the payer | Not built. It is one plain write. But a trial balance must add two keys, and expiry must visit every account, which took that new user 3.7 to 7.1 s for 20,007. |

## What went wrong

Python's `Aborted` dropped the leg, so a failed condition of the payee's passed for one of the payer's. The guide's own assertion found it, in its first run.
