# 386. Python's exact `date` could not be stored in SQLite, and a feed from an expiry's date was refused

**Status:** fixed. The test is `dates`, in the Python client's `payments.py`. The feed's part has no test in the suite.

**Found by:** an independent test of the fixes, before they were released.

## How it showed

sqlite3 refused `change.date`. And `follow(T)` raised `TooOld` after `history expire --through T`.

## Cause

The fix of bug 306 returned a subclass of `datetime`, and began a feed a microsecond early.

## Fix

The date is a plain `datetime`, and its zone's name carries the ledger time. A feed whose earlier start is too old begins at the date itself.

## Cost

A date that is moved to another zone counts as rounded.
