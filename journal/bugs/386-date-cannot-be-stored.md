# 386. Python's exact `date` could not be stored in SQLite, and a feed from an expiry's date was refused

**Status:** fixed. The test is `dates`, in the Python client's `payments.py`. That of the feed's part is `pythons_feed_begins_at_the_very_date_through_which_history_has_expired`.

**Found by:** an independent test of the fixes, before they were released.

## How it showed

sqlite3 refused `change.date`. And `follow(T)` raised `TooOld` after `history expire --through T`.

## Cause

The fix of bug 306 returned a subclass of `datetime`, and began a feed a microsecond early.

## Fix

The date is a plain `datetime`, and its zone's name carries the ledger time. A feed [no longer begins early](429-follow-begins-early.md).

## Cost

A date that is moved to another zone counts as rounded.
