# 268. A group acknowledges no write while its only two copies disagree

**Status:** open. It came with [the fix of bug 254](254-backup-lacks-a-damaged-leaders-write.md). No data is lost, and no answer to a write is wrong.

**Found by** a tester of that fix, on three real nodes.

## How it shows

One member is away, and bad memory has changed a value on the other follower. A write's guard meets that value. Every later write then runs, but ends as `OUTCOME_UNKNOWN`, and `status` says that the group serves.
That showed in three runs of three. It did not with the damage left out, with the third member up, or on 8e6a2685. It ended within seconds of the third member's return.

## Cause

The two copies gave that write different outcomes, so their versions differ from then on, and neither corroborates the other. With only two, the scrubber replaces neither.

## Why it stays

Two copies cannot tell which of them is sound. To answer from either would bring back bug 254, which lost an acknowledged write, so that fix stays. `status` could count such a group as stopped. That was not built.

## Test

`known-issues/plain/two_copies_disagree.py` is expected to fail.
