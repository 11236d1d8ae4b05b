# 429. Python's `follow` gave changes from before its start

**Status:** fixed. The tests are `dates` and `dates_of_tied_and_expired_lines`, in the Python client's `payments.py`.

**Found by:** an independent test of the clients and certificates.

## How it showed

An export at a date, plus the feed after that date, counted a payment twice. And `statement(after=T)` raised `TooOld` after `history expire --through T`.

## Cause

The fix of bug 306 began a feed a microsecond early, in case its date was a rounded one. But a feed is not in the order of time, so no change's date is a place to go on from.

## Fix

A feed begins just after its date, as in 0.3.0, which also removes the patch for bug 386. A statement goes on if the lines of its starting date have expired.

## Cost

None.
