# 850. A restore to a time before the first write succeeded, with an empty ledger

**Status:** fixed in 0.4.0.

**Found by:** a trial of the features for money, as a payments company would use them.

## How it showed

`quillmark restore BACKUP --through 2020-01-01T00:00`, as after a mistyped year, printed `Restored` with 0 keys and exited 0. With `--take-over` it would have handed the series to that empty cluster, whose next backup would then be the latest.

## Cause

It undid every change, and nothing looked at what was left. An import with no change up to that time was refused already.

## Fix

A restore to a time before the backup's own is refused, with nothing written, if no key is left.

## Test

`a_ledger_comes_back_at_any_time_from_its_backup_or_its_changes_or_both`.

## Cost

None.
