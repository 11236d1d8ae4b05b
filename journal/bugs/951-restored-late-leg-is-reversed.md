# 951. `audit --repair` could reverse a late leg in a restored cluster

**Status:** fixed before it was released.

**Found by:** a model-made reading of the repair, and later shown on real processes.

## How it showed

A forced recovery cost a shop a credit of 30, and `audit --repair` made it late, while ledger time was an hour ahead of the clocks.
After a backup and a restore, `audit --repair --after T` took the credit back, though the payer stayed debited.

## Cause

If an audit begins between a transaction and its late leg, through `--after` or expiry, it sees that leg alone and asks to reverse it. The ledger refuses, by a record of the late leg.
A backup has the leg's change and not that record, so a restored cluster reversed it.

## Fix

The repair leaves alone what a restore has brought, as for [bug 950](950-repair-trusts-damaged-history.md). The edit that ends a restore records the backup's ledger time in the map,
and the command asks the metadata group for it.

| Design | Outcome |
|---|---|
| Take the restored history to end with the last deadline of any write in the backup | It was the first fix. A late leg has no deadline. |
| Raise that deadline to the backup's time | It was the second. The deadline also refuses writes, so the clock caps it, and the bug stayed while ledger time was over two minutes ahead. |
| Mark a late leg's change in history, so that the mark travels with a backup | Not built. It changes the records of history, the feed and imports, and leaves bug 950 open in the same cluster, since a lost page has no mark. |
| **Record the backup's time by itself** | No clock bounds it, since it refuses no write. |

The second fix also read that time from the map of whichever node held a copy, which could be stale.

## Test

`a_late_leg_is_not_reversed_after_a_restore_though_ledger_time_is_ahead_of_the_clocks`, on real processes, and `only_a_transaction_that_is_later_than_all_doubtful_history_is_repaired`.
The first replaces `restored_history_is_doubtful_through_its_last_change_even_if_that_had_no_deadline`, which read a field that is gone.

## Cost

As for bug 950. A repair that has something to do now needs the metadata group.
