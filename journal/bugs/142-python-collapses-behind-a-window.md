# 142. Under overload the Python client gave unknown outcomes, and never `Busy`

**Status:** fixed.

**Found by:** a tester of the clients, on real processes.

## How it showed

With 800 tasks writing to one account, half of the calls ended as `OutcomeUnknown`, though nearly all of those had run, and others as `NotRun`.

## Cause

A copy's second of patience ran while it was held behind its group's window. Once that queue was a second long, each copy was given up just after it was sent, and its answer was thrown away.

## Fix

A held copy waits for as long as replies come, and its patience runs from when it is let through. The answer to any copy ends the call (`attempt.py`).
A copy that is still held in the last second of its call, or the last quarter of a shorter one, is not sent, and the call ends as `Busy`.

## Test

`calls_that_queue_behind_a_window_are_done_or_busy`.

## Cost

Such a call can end as `Busy` up to a second before its timeout.
