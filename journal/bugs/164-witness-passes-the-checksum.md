# 164. A witness that has passed a caveat's checksum is shelved for good

**Status:** open. No data is lost, and no answer is wrong.

**Found by:** a tester of bug 98's fix, on real processes.

## How it showed

Two nodes of a sound cluster were paused in turn, under load. Afterwards some groups kept a caveat and two shelved copies for good. With a spool of 64 KiB that was 10 groups of 150 after one such turn,
and with no spool 2 of 150. With 1 MiB, or with kills in place of pauses, one short run each left none. No dispute was raised.
After 192 crashes in 70 s, with a spool of 64 KiB, 12 of 16 groups had some, up to three on a node. Those were not traced.

Such copies are the last witnesses, so a node keeps them even when it is short of room. They add up with each overlap. And if the group's copies were damaged, the right values would be kept, but no alarm raised.

## Cause

[A shelved copy can be compared](98-laggard-gets-a-damaged-copy.md) only at the index of a checksum. In each case that was traced, the third member had applied one to three entries beyond that before its snapshot arrived.
They were in flight when it was paused. How it learns that they are committed was not settled. By reading, a spool that has lost a group's newest entries still sends the older ones. That cannot explain the run without a spool.

In one more case the snapshot was not urgent, its comparison failed although the third member was present, and that member went on for a moment before it was paused.

## What was tried

The traces showed a second cause, which [is mended](98-laggard-gets-a-damaged-copy.md#review). For this one, a leader would have to tell a member that it cannot catch up of no commit beyond its caveats. That was not attempted.

## Test

`known-issues/plain/witness_passes_the_checksum.py`, which depends on timing. It showed the bug in one run of three.
