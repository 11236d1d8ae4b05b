# 112. A node that has just started with a wrong clock calls sound requests invalid

**Status:** open.

## How it showed

With [the fix of bug 54](54-wrong-clock.md), a node was started under load with its clock 120 or 3,600 s behind. In two runs of three, an `Execute` that reached it within 0.7 s was refused as
`INVALID`: "a deadline must be at most 60 s ahead". A client does not send such a request again, though any other node would have taken it. It had no effect, and no write ran late.

## Cause

By its timing: the client port judges deadlines by the node's own clock until heartbeats have compared that with the others'.

## Fix

Not tried. Until it has compared its clock, a node could refuse such a request in a way that clients retry.

## Test

`known-issues/plain/starts_with_a_wrong_clock.py`, which is expected to fail. It did in three runs of three.

## Cost

None yet.
