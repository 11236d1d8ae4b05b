# 517. One illegible record cost an unproved group its later accounts

**Status:** fixed. The tests are `a_key_that_is_illegible_in_every_copy_costs_a_restore_no_other_account` and `whichever_record_is_damaged_the_other_accounts_are_read_and_the_rest_can_be_loaded`.

**Found by:** an independent test of the operator's tools.

## How it showed

All three copies of a group had one illegible key. `restore --accept-unproved` exited 0, and an undamaged account was missing and not named.

## Cause

A cut ended at the first record that no write can have made, since its proof had failed by then. But a backup keeps that reading if it has no better one. The reading behind `export --group G --node N` ended in the same way.

Conversely, a damaged page from before the cut was passed on unread, and no cluster would load it, so such a restore could never finish.

## Fix

Both readings note the damage and go on. A restore leaves out the records of an unproved group that no cluster can take, and names their accounts with the others, as it now does a name that damage has made.

An account whose every record is lost cannot be named, and nor can those that a backup of 0.3.0 has left out. The command says so for each unproved group.

## Cost

None.
