# 283. A listing or the export of a copy lacked an acknowledged payment

**Status:** fixed. The test is `a_listing_and_the_export_of_a_copy_have_a_payment_that_was_just_acknowledged`.

**Found by:** three independent tests: of the clients, of backups, and of suspects from reading.

## How it showed

With no fault, a listing that followed a `transfer` lacked the new payee: 1 of 400 times, and 39 of 40 with syncs of 50 ms. The guide's sum of the books was then not 0. `export --group` lacked such credits too.

## Cause

A payment is acknowledged while its legs are still intents, which raise no version. The barrier of a reading that is no cut asked only for the group's version. A group whose first write was an intent was not read at all.

## Fix

`Reader::barrier` also takes the group's time from its read, and the copy must be final through that time, as for a cut. Every reader without a cut uses it: listings, `export --group`, the confirmation of an unadopted copy, and the checks by which `backup` and `restore` find a cluster empty.
If the intents do not end, a listing fails. `export --group` prints the copy, says what it lacks, and exits 1.

## Cost

A listing waits for the payments that were under way in each group when it got there. It also reads empty groups whose time a cut has raised. A node of 0.3.0 ignores the new field, so the fix is whole once the nodes and the command are upgraded. It needs no new cluster version.
