# 112. A node that has just started with a wrong clock calls sound requests invalid

**Status:** fixed.

**Found by:** an independent check of the promises.

## How it showed

With [the fix of bug 54](54-wrong-clock.md), a node was started under load with its clock 120 or 3,600 s behind. In two runs of three, an `Execute` that reached it within 0.7 s was refused as
`INVALID`: "a deadline must be at most 60 s ahead". A client does not send such a request again, though any other node would have taken it. It had no effect, and no write ran late.

## Cause

The client port judges deadlines by the node's own clock until heartbeats have compared that with the others'. With a clock that was ahead, it said `EXPIRED` in the same way.

## Fix

Until other clocks have borne out its own or overruled it, a node answers `BUSY` where a deadline seems past or too far ahead.

A request that names no deadline still gets one by the node's own clock in that moment.

## Test

`a_node_that_starts_with_a_wrong_clock_refuses_no_sound_request_for_good`.

## Cost

In that moment a request that really is late, or too far ahead, gets `BUSY` too.

## Review

A node whose links took over 0.4 s for a round trip stopped doubting its clock without having compared it. That is part of [bug 115](115-wrong-clock-is-believed-at-a-start.md).

By reading: a node that is a cluster by itself never doubts. One that is cut off from its start, or whose clock is disputed, says `BUSY` to a late request for as long as that lasts, and runs none that it would not have run before.
A restore that takes over waits for such a node, and gives up after about two minutes.
