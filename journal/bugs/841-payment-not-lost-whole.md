# 841. The guarantees said that a revived payer loses a payment whole

**Status:** fixed before any release had it. Only the text was wrong.

**Found by:** [payments under attack](../checks/payments-under-attack.md), on real processes.

## How it showed

A payment of 100 to a warm merchant, with a fee of 1 to a busy account, was acknowledged. Its payer's group then lost two disks, and was revived from a copy that lacked it.
The merchant kept its 100, and the fee account, whose group had lost nothing, never got its 1. `audit` listed the payment.
The guarantees said that such a payment "is lost whole, and no other group shows a trace of it".

## Cause

That holds only while no other leg has been made. The merchant's intent was resolved before the fee was deposited, and the only record of the fee was the payer's outbox. Two busy accounts' deposits can be divided in the same way.

## Fix

[The guarantees](../../docs/guarantees.md#1-an-acknowledged-write-is-durable) now say what is lost. No copy that is left holds the missing legs, so the system cannot make them.
