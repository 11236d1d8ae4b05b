# 230. Account rules and holds

## The problem

In a trial as a payments company's ledger, version 0.3.1 paid exactly once but enforced no rule of money. A plain transfer debited a frozen account and turned euros into dollars,
and `put` made money. Every rule bound only the callers that went through the application's own code.
The guide's recipe for holds needed a sweeper, which expired 118 a second, and let a hold be captured after its expiry until that had run.

The cure had to cost a plain write under 2%, keep a payment on [the short way](210-standing-prepares.md), and give an idle group no timer.

## The decision

Rules and holds are reserved keys of their account, which only new operations write. Constraints are checked at a leg's vote, as a database checks them before it prepares.
Holds expire lazily, as entries of a cache do. [The internals](../docs/internals/payments.md#rules-and-holds) describe both.

## The options

Only the chosen ones were built. The others were turned down by reasoning, and have no figures.

| Question | Chosen | Turned down, and why |
|---|---|---|
| Where are rules stored? | In keys of the account. Snapshots, receipts, history, the feed, cuts and backups then need no new code. | A section of their own needs a new record in each of those. It would spare the one break, that `quillmark/` is reserved. |
| How does a plain write learn that it has no rules to obey? | The group's filter of the names of its numbers has the rules' key. That is one mask, and the head has no new field. | A lookup for each write of a balance would add three reads of the store to a posting's six. |
| What keeps rules steady under a payment? | Any change of rules or holds takes the write lock on `balance`, under which a post already runs. | A read lock on the rules would be one more stored lock for each leg, and standing prepares would need it too. |
| Does a lock remember the floor of the rules? | No. The floor and the holds cannot rise while it is there, so a new debit is tried together with the pending ones. | Storing it changes the intent's format, since a release must undo exactly what was counted. |
| Who expires a hold? | Nobody. It counts for nothing once its group's time has reached its expiry. | A write by the leader needs the earliest expiry in each head, a schedule, and a rule for racing a capture. It would show each expiry in the feed at once. |
| How are expired holds found? | By a list in the order of expiry, and only if their total would stop a debit. | Scanning the holds reads every one that the account has ever had, since ids are never used again. |
| Who works out what is held? | The leader, in `GetAccount`. | Four clients would each need the time, and a scan that may take several pages. |

Lazy expiry is safe because a group's time never goes back. A debit that counts on an expiry is voted on after it, so no later capture passes. An earlier capture that is still undecided holds the write lock.
Such a capture may commit at a time just after the expiry, since it takes the greatest vote. Declining it then would need a second round.

## What it costs

These are instructions in the core over all three replicas, counted by callgrind on `lab/counts`.

| | Before | After | |
|---|---|---|---|
| A posting | 86,884 | 87,067 | +0.2% |
| A payment in two phases | 768,011 | 769,298 | +0.2% |
| A payment to a busy account | 173,618 | 174,791 | +0.7% |
| The same between accounts with rules | | 184,415 | 5.5% more than without |

The last has the same entries and messages, and one more read of the store on each replica. The postings ran in groups with no rules. Beside an account that has some, a write of a balance pays that read too.
No time was measured, on a small ledger or a large one.

## What checks it

The seeds from 270,000,000 race debits, freezes, captures and expiries under the usual faults, with the feed, backups and standing prepares. Callers that know nothing of rules go on beside them.
The oracle replays every write on a model that shares no code with the ledger, and adds up the holds' records where the ledger keeps a total.
Seven bugs were planted, and each was caught within the first 47 of those seeds.

`quillmark chaos` and the verifier race the same on real processes, with a third model (`verifier/books/rules/`). It demands that no write breaks a rule, that each decline has one, and that every sum and export has the replay's balances.

## What went wrong

- The keys of a leg's claims first became slices, to take the lock that has no key. That and the larger leg put a payment above its ceiling on allocated bytes, so two static keys replaced them.
- Sweeping within each operation looked simpler. But a leg may release a hold that expires between its vote and its commit, and an earlier operation would then have swept it. So the sweep comes last.

## What is left

- An expiry shows in the feed only with a later hold, release or change of rules in that account.
- Holds on one account take turns, and end its standing prepares.
