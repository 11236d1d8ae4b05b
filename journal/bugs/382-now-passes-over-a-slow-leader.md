# 382. `Now` passed over a slow leader

**Status:** open in part. The test is `a_leader_that_was_slow_to_answer_dates_no_later_write_before_a_time_from_now`, with `a_silent_node_is_passed_over_only_once_its_clock_has_passed_the_time`. The expected failure is `so_is_one_whose_clock_goes_back_while_it_is_absent`.

**Found by:** an independent test of the fixes of ledger time.

## How it showed

A leader whose clock was 0.6 s behind stalled for 0.35 s while `Now` was called on another node. A write that was sent after the reply was dated 0.5 s before it,
and a feed from that time lacked it. It showed in five stalls of five, and in 0.3.0 too.

## Cause

`Now` waits 300 ms for nodes that it can do without. A majority of each group then stores its time, which binds [every later leader](287-now-is-forgotten.md).
The present one may not be among them, and dates a write before its followers see it.

## Fix

`Now` answers only once every node that may lead has stored the time, or may be passed over (`wiring/time.rs`). That is after 2 s, since no two nodes go by times that are further apart.
A node that nobody sees is passed over as soon as its clock, as it was last heard, has passed the time. So one that is down costs nothing while clocks are right.

These were not built:

- Waiting for every node ends cuts while one is down.
- Followers could name their leaders, and `Now` wait until each has stored the time or been replaced. That needs no clock. But idle groups fail over at leisure, so there would be no cut until the last had.

## Cost

`Now` can take 2 s longer while a node does not answer it. That is if others still see that node, if it is no neighbour of the caller's and is not yet fenced, or if ledger time is ahead. No format changes.

## What is left

The wait rests on the silent node's clock. It does not help if ledger time is far ahead, or if that clock goes back while its node is absent.
A write is then still misdated if it reaches an idle group that has not yet replaced that leader, and the leader has heard no later time since it returned.
