# 428. Going on from a line's time, as the guide advised, skipped payments

**Status:** fixed. The tests are `dates_of_tied_and_expired_lines`, in the Python client's `payments.py`, and the guide's own example.

**Found by:** an independent test of the clients and certificates.

## How it showed

With one clock 50 ms ahead, 12 of a shop's 10,000 lines had the time of the next. A statement after such a line lacked that next one.

## Cause

Posts may tie, as the API says. The advice that came with the fix of bug 306 overlooked that.

## Fix

The guide has a recipe that goes on from a time and a request id. Python refuses a line's `date` as `after` if another line has the same time. A number keeps its meaning in the API.

## Cost

One more request for a statement that begins after a line's date.
