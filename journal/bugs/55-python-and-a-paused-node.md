# 55. The Python client stopped serving healthy groups while a node was paused

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

After a burst of 20,000 calls, every call for that node's groups was `Busy`, for as long as it was paused. With a timeout of 1 s, 25 of 25 calls never reached the new leader.

## Cause

Only an attempt that timed out could close a silent link, and a full link made none. No node was ever marked as silent, and each refresh of the map forgot where leaders had been found.

## Fix

Each link watches itself, as the Rust client's do. After 250 ms with requests waiting and no reply it gets no more, and probes its node. If that fails for a second it is closed, and what it had sent stays in doubt. Hints outlive a refresh.

## Test

`a_burst_of_calls_to_a_paused_node_does_not_jam_it`, `with_a_short_timeout_it_goes_round_a_paused_node`.

## Cost

None. Calls that were sent before the silence was noticed still wait up to a second.

## Review

A second reader found that the fix of [bug 67](67-revoked-node-believed.md#review) had brought part of it back, and mended that. With a node paused and a timeout of 0.8 s, a client without a list of revocations lost 1 call of 30. The cases that showed the bug held.
