# 303. An intent whose other group was lost never ended

**Status:** fixed. The tests are `the_intents_of_a_lost_home_are_shown_and_end_as_the_operator_says_and_no_export_hides_them` and `a_printed_leg_that_is_pasted_into_a_shell_is_the_same_leg`.

**Found by:** an independent test of suspects from reading. The backslashes were found by reading, in a test of the guards.

## How it showed

A payer's group lost all three disks. The merchant's group lost none, but refused its balance and all statements for good. `export --group` exited 0 without 8 to 13 acknowledged credits.

`recover` also printed `CORP\alice` with two backslashes, so that a pasted leg would have paid another account.

## Cause

Only the home could end an intent. A home likewise waited for ever for the vote of a lost group, once its first coordinator was gone. Legs were printed with the escapes that are meant for reading.

## Fix

`cluster recover` ends by listing such intents, and [those in doubt](../137-intents-after-a-loss.md), and asks whether to complete them. `cluster intents` does the same, and can undo any. The command first searches every group's history, so that a leg gets the time of those that were made, and is not made twice.
A node ends an intent only if it has itself found that in doubt, or knows that a group which it waits for has lost its majority. An export of a copy whose intents do not end says so, and exits 1.

A leg is quoted for the shell and otherwise left alone. If a name is not plain text, or looks like a flag, it is printed for `transact --escaped`.

## Cost

`recover` waits for inherited intents to end, and two seconds more if any is stranded. Ending those reads the history of every group that has changed since. `--yes` completes a transaction that may have been refused. If no leg was made, its time may be earlier than the one that was acknowledged, since the lost vote is not known. Every leader must run 0.3.1. Before cluster version 10 an intent does not know the third group of a payment, and is completed even if that never voted.
