# 382. `Now` passed over a slow leader

**Status:** fixed. The test is `nor_does_one_whose_monotonic_clock_stood_still`. The last section says what version 0.4 does, and the others describe 0.3.1.

**Found by:** an independent test of the fixes of ledger time.

## How it showed

A leader whose clock was 0.6 s behind stalled for 0.35 s while `Now` was called on another node. A write that was sent after the reply was dated 0.5 s before it,
and a feed from that time lacked it. It showed in five stalls of five, and in 0.3.0 too.

## Cause

`Now` waits 300 ms for nodes that it can do without. A majority of each group then stores its time, which binds [every later leader](287-now-is-forgotten.md).
The present one may not be among them, and dates a write before its followers see it.

## Fix

From cluster version 10, heartbeats carry ledger time, and a leader dates writes only under [leases](../149-one-interval.md#now) from most of its group. `Now` waits until each node that may hold one has stored the time, or for the 2 s that it lasts.

Before that version it waits until a silent node's clock, as it was last heard, has passed the time. That fails if the clock goes back meanwhile, or ledger time is far ahead.

These were not built:

- Waiting for every node ends cuts while one is down.
- Followers could name their leaders, and `Now` wait until each has stored the time or been replaced. That needs no clock. But idle groups fail over at leisure, so there would be no cut until the last had.

## Cost

`Now` takes 2 s longer while a node does not answer it, if another has heard that node within 2 s. Each heartbeat is 8 bytes longer, and `GetHorizon` has two more fields.
Writes wait for as long as a majority takes [beyond 2 s](548-slow-links-give-no-lease.md) to answer the leader's heartbeats, and for one heartbeat after its clock has stepped ahead.

## What is left

A lease rests on the monotonic clock. A machine that is frozen together with that [cannot know it](../149-one-interval.md#what-no-rule-can-do), and may date a write before it has read a heartbeat.

## In version 0.4

Leases are gone. Under the [three rules of time](../165-three-rules-of-time.md), `Now` waits until a silent leader has the time or has been replaced, so a frozen one can commit no early write.
