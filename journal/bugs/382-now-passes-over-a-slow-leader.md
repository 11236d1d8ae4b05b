# 382. `Now` passes over a slow leader

**Status:** open. The expected failure is [now_beside_a_slow_leader.py](../../known-issues/plain/now_beside_a_slow_leader.py).

**Found by:** an independent test of the fixes of ledger time.

## How it showed

A leader whose clock was 0.6 s behind stalled for 0.35 s while `Now` was called on another node. A write that was sent after the reply was dated 0.5 s before it,
and a feed from that time lacked it. It showed in five stalls of five, and in 0.3.0 too.

## Cause

`Now` waits 300 ms for nodes that it can do without. A majority of each group then stores its time, which binds [every later leader](287-now-is-forgotten.md).
The present one may not be among them, and dates a write before its followers see it.

## Fix

None was built. These were considered:

- A longer wait only narrows the window, since a leader may reach its followers and not the caller's node.
- Waiting for every node ends cuts while one is down.
- Followers could name their leaders, and `Now` wait until each has stored the time or been replaced. That looks right, but needs new fields and the simulator's proof.

## Cost

A feed that starts from `Now` can lack writes that were sent just after it, within the difference between the clocks.
