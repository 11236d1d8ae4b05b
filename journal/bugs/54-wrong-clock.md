# 54. One wrong clock stops that node's groups, or runs writes late, and nothing reports it

**Status:** open.

## How it showed

A node whose clock was 30 s behind ran writes that were sent 20 s after their deadline. With a clock 10 s ahead, or 120 s behind, its groups took no write while `status` exited 0.

## Cause

Deadlines are judged by the leader's clock alone, and nothing compares that with another.

## Fix

Not tried yet. The plan is to put the time of day in heartbeats. A node that is far from most of its peers then hands its groups over, goes on voting, and says why in `status`.

## Test

`known-issues/plain/wrong_clock.py`, which is expected to fail.

## Cost

None yet.
