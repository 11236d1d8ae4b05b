# 426. A feed from a cursor took an end in seconds, and gave nothing

**Status:** fixed. The test is `dates`, in the Python client's `payments.py`.

**Found by:** an independent test of the clients and certificates.

## How it showed

`follow(cursor, through=int(time.time()))` ended at once without an error, with 1 of 10 payments loaded.

## Cause

The fix of bug 307 checked the end only beside a start that is a time.

## Fix

The end is checked for every start.

## Cost

None.
