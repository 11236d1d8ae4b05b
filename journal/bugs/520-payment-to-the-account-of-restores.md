# 520. A payment to the account of restores stopped all backups

**Status:** fixed. The test is `not_even_an_admin_can_stop_backups_by_paying_the_account_of_restores`.

**Found by:** an independent test of reports.

## How it showed

An admin, or anyone in a cluster without TLS, could `add`, `put` or `transfer` to `quillmark/unfinished-restore`. Backups were then refused until the key was deleted, and earlier trial balances changed, since that account has no history.

## Cause

The fix of bug 89 asked only who was writing.

## Fix

The client port refuses as `INVALID` whatever would store there anything but a restore's own keys. Deletes still pass, so what an earlier release has let in can be removed.

## Cost

None. An admin who writes one of a restore's own keys by hand still stops backups, and the refusal names that key.
