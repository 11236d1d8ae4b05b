# A credit needs a mark, since a missing entry proves nothing

**Status:** in use, in `transfer.py` and `finish_transfers.py`.

## The problem

Each leg of a transfer was guarded by its own entry, and a missing entry was taken for a missing leg. But old entries get deleted, and never in two accounts at once.
Alice had 100 and paid a shop 30. Once the shop's entry was deleted, the mending paid it again and exited 0, so the books held 130. Repeating the `send` did the same.
An account that never had a leg, and one that had it and forgot it, hold the same keys.

## Options

Only the last was built. The others were judged on paper.

| Option | Writes for a transfer | Why not |
|---|---|---|
| Pay only while the payer's note under `owed/` is there | 3 | The note outlives the credit, after a crash and after every mending. Deleting the entry then pays twice all the same. |
| Ignore legs older than a horizon | 3 | Entries have no time, and a wrong horizon pays twice in silence. |
| A guard in each account that is never deleted | 3 | It only renames the key that must not be deleted. Whoever prunes that one creates money. |
| Running totals for each pair of accounts | 3 | They would tell after any restore, but only for transfers that kept them, and they do not say which transfer is missing. Too much for an example. |
| The payee is marked before the debit, and the credit takes the mark away | 4 | Chosen. |

With the mark, it is a key's presence that allows a credit, so no deletion can cause one. The payer also keeps `sent/ID`, since with both entries gone a repeat would look like a new transfer.

Twelve senders repeated and abandoned transfers for 28 s, while all entries were deleted as they appeared and each node was killed in turn. All six balances matched the 2,021 debits.

## What it costs

- One more write, and one more rehearsal, which keeps a debited transfer from being marked again. A debit that fails after its rehearsal leaves a mark, which pays nothing by itself.
- A backup cuts groups seconds apart, and a mark lasts milliseconds. So most lone legs of a real restore have none, and the script only names them.
  `--none-deleted` mends them all, on the operator's word. Only transfers that are atomic, in backups cut at one moment, would remove that question.
- The first form had a race, since every mark was the same. A `send` that stalled after its rehearsal, while a second run made the same transfer and the payee's entry was deleted,
  marked the payee again, and paid 60 for 30. So a mark is now random, and the debit records it. Such a run still leaves a mark, which pays nothing. It costs one more read.
