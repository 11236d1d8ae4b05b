# 900. `cluster recover` commits a home's legs without the others

**Status:** fixed in 0.4.0.

**Found by:** [payments under attack](../checks/payments-under-attack.md), on real processes, where one payment had only its debit.

## How it showed

A busy node asks a transaction's home last, which votes and decides in one entry. That entry reached only its leader's log. The next leader knew nothing of it, so the other groups undid their intents.
The group then lost its other two disks, and was revived from the first leader's copy. The home's legs were made and the others were not, and `recover` did not list the transaction.
The same befell the voters of a payment under standing prepares, if one of them had a debit or a condition.

## Cause

The [reconciliation](../260-late-credits.md) began only for payments under standing prepares, and knew only credits.

## Fix

It covers every entry that is both a home's vote and its decision, and [legs of any kind](../350-whole-after-a-forced-recovery.md). `recover` lists those transactions before it asks.

## Test

`a_transaction_that_only_a_revival_commits_gets_its_credits_and_debits` and its three neighbours, and `a_voters_debit_is_made_too_though_it_has_been_undone`.

## Cost

A late leg has a later time than its transaction, and may take an account below its floor. The decision on a payment whose voters have more than credits keeps the legs until it is forgotten.
