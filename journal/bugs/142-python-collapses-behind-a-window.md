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

## Review

The reproduction passes. Some 57,000 calls of an overloaded client each left a key of their own, while nodes were killed, paused and cut off. None ran twice, none that was `Busy`, `NotRun` or aborted ran, and none that was done was lost.

The fix had a fault. A call and its latest copy referred to each other, so requests and replies stayed in memory until Python collected cycles. A reader of large values took 737 MB where it had taken 82 MB.
The call now holds only that copy's future. In a shorter run that took 79 MB in place of 387 MB. The test is `a_finished_call_is_freed_at_once`.

The fix's own test failed in 3 runs of 5 in which it was paused for 1.3 s, and has been [mended](../checks/changed-tests.md#a-window-that-lapsed-in-a-stall).
