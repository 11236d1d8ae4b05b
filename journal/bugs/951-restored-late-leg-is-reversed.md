# 951. `audit --repair` could reverse a late leg in a restored cluster

**Status:** fixed before it was released, but for the case below.

**Found by:** a model-made reading of the repair. It was not reproduced on real processes.

## Cause

If an audit begins between a transaction and its late leg, through `--after` or expiry, it sees that leg alone and asks to reverse it. The ledger refuses, by a record of the late leg.
A backup has the leg's change and not that record, so a restored cluster would have reversed it.

## Fix

The repair leaves alone what a restore has brought, as for [bug 950](950-repair-trusts-damaged-history.md).

## What remains

The end of the restored history is taken to be two minutes after the last deadline of any write in the backup. A late leg has no deadline. So one is still exposed if it was made after that,
and the cluster took no write with an id between it and the backup. The same holds if ledger time ran that far ahead of the clocks.

## Test

`only_a_transaction_that_is_later_than_all_doubtful_history_is_repaired`, and the second half of the test of bug 950.
