# 143. Where a commit took a second, writes ran and were never acknowledged

**Status:** fixed.

**Found by:** a tester of the clients, on real processes.

## How it showed

With syncs of 1.1 s, every write of the Python client ended as unknown after 15 s. So did most calls of `Execute` with an id that had to be forwarded. Each had run once.

## Cause

Both gave up on a copy after a fixed time, 1 s and 750 ms, and dropped its answer. The next copy took as long.

## Fix

Their patience doubles with each copy that goes unanswered, and so does that of `post_entry.py`. The Python client also takes a late answer, as in [bug 142](142-python-collapses-behind-a-window.md).
A node that relays a request cannot know of earlier copies, so it waits for half of the time that is left.

## Test

`a_write_is_acknowledged_though_each_commit_takes_over_a_second` and `a_write_with_an_id_is_answered_by_a_leader_that_takes_a_second_over_each_copy`.

## Cost

A request that meets a second silent leader leaves it later. A relayed one that was on its way as its leader was paused holds its place for longer.

## Review

The reproduction passes. A model checked 35,000 requests of both clients and of `Execute` under faults, 4,000 of them with syncs of 900 ms, and found nothing wrong.
When a leader was paused, the slowest forwarded write took about 0.8 s, as before the fix.
