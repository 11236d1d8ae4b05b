# 139. After a restore, repeating the example's transfer reported a credit that was missing

**Status:** fixed.

**Found by:** a tester of the clients, on real processes.

## How it showed

Transfers ran during a backup. In the restored cluster about 3% had their debit and no credit. `transfer.py send` with the same arguments exited with 0, and credited nothing.

## Cause

It took the absence of the payer's note of the debt for proof of the credit. A backup cuts each group at its own moment, so the note's deletion can be saved while the credit is not.

## Fix

`send` always runs the credit itself, under its guard, and reports that outcome.

## Test

`a_repeated_transfer_makes_the_credit_that_a_restore_has_lost`.

## Cost

One more request for each transfer.

## Review

The reproduction passes. Eight transfers were each sent five times, four of them at once, with a crash between the legs and a node killed. Each was debited and credited once.
