# 300. A backup by the command of 0.2 hid the history

**Status:** fixed. The test is `a_group_that_has_any_history_is_copied_only_at_a_cut`.

**Found by:** an independent test of suspects from reading.

## How it showed

A scheduled `backup` of 0.2 ran against a cluster of 0.3 that had had only plain writes. It became the latest of its series. Its restore had no history, and gave today's balance for any past time.

## Cause

That command reads groups without a cut, and so gets only their keys. A node refused that only once the group had had a transaction.

## Fix

A node refuses it if the group has ever recorded a change, or holds an intent.

## Cost

The `backup` and `export` of 0.2 stop working at the first write after the upgrade, and not at the first payment.
