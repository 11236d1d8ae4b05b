# 951. `audit --repair` could reverse a late leg in a restored cluster

**Status:** fixed before it was released, but for the case below.

**Found by:** a model-made reading of the repair. It was not reproduced on real processes.

## Cause

If an audit begins between a transaction and its late leg, through `--after` or expiry, it sees that leg alone and asks to reverse it. The ledger refuses, by a record of the late leg.
A backup has the leg's change and not that record, so a restored cluster would have reversed it.

## Fix

The repair leaves alone what a restore has brought, as for [bug 950](950-repair-trusts-damaged-history.md).

The first fix took the restored history to end with the last deadline of any write in the backup. A late leg has no deadline, so the restore now records the backup's own time if that is later.

## What remains

That time is capped by the clock, since it also refuses writes. So a late leg is still exposed if ledger time was over two minutes ahead of the clocks at the restore,
and a later `audit --repair` begins between that leg and its transaction. The command lists each reversal and asks first. A mark on the late leg's change would end this, and was not built.

## Test

`only_a_transaction_that_is_later_than_all_doubtful_history_is_repaired`, `restored_history_is_doubtful_through_its_last_change_even_if_that_had_no_deadline`, and the second half of the test of bug 950.
