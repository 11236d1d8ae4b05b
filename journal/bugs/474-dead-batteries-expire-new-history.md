# 474. History that was made while all clocks were far behind expired at once

**Status:** fixed. The tests are `so_are_those_that_were_made_while_all_clocks_were_behind_ledger_time` and `they_are_even_if_the_clocks_fell_back_while_the_nodes_ran`.

**Found by:** an independent test of the promises. 0.3.0 has it too.

## How it showed

A cluster was off for longer than `history keep`, started with dead clock batteries, and took writes. Once the clocks were set right, plain changes that were 51 s old were deleted.

## Cause

Ledger time stood still, so those writes got its old date. Expiry spared only changes from a probation or a dispute, and a step up to ledger time [gets no probation](422-a-step-ahead-expires-new-history.md).

## Fix

It also spares those from any time in which ledger time led the present by over 3 s (`wiring/expiry/doubt.rs`).
A node now also watches the clocks during a round of expiry, which could outlast a probation. That part was found by reading, and has no test.

## Cost

As for bug 422: two syncs, and older changes stay longer too, by `history keep` at most. At cluster version 9 the hold does not outlast a restart of all nodes.
