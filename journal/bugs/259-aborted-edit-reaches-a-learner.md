# 259. An edit that aborts on the metadata group's damaged voter stays in a learner's copy

**Status:** open. It is what remains of [bug 252](252-mend-skips-a-learner.md).

**Found by:** a developer, in the review of that fix, on real nodes. Its author had foreseen it.

## How it showed

The metadata group had one voter, and a learner with a sound copy. The voter's record of the map's version was damaged, and an edit was tried at once. After `recover`, a third node joined.
`status` said healthy, but the former learner's copy differed from the others. That showed in two runs of three.

No wrong answer was seen. The map took edits with either of the other nodes down, and `keep-copy` made the copies alike.

## Cause

By reading: each copy judges the edit's condition for itself, so only the learner stores it. Writing over the copy after a leap deletes no edit from before that leap. Nor is one ever read.

## What was tried

No fix was built. By reading, the write that mends the version (`coordinator/metadata/layout.rs`) could also delete the edit that follows the last sound version.
But it is given only the version after the leap, so the earlier one would have to be carried to it. That changes the coordinator, which the simulator runs, and there was no time left to run its seeds again.

## Test

`known-issues/plain/aborted_edit_reaches_a_learner.py` is expected to fail. It depends on timing.
