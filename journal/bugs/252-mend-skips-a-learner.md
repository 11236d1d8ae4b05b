# 252. Writing over the metadata group's damaged copy left a learner's sound one behind

**Status:** fixed. The write came with the fix of [bug 212](212-damaged-last-copy-of-the-map.md).

**Found by:** a tester, in the review of [bug 222](222-revived-map-is-damaged.md), on real nodes.

## How it showed

The metadata group had been revived on one node, and a second held a sound copy as a learner. The voter's record of the map's version was damaged, and `recover` wrote over it.
A third node joined, and all three became voters. `cluster wait` succeeded and `status` said healthy, but the second node's copy differed from the others. That showed in two tries of two, and not in one without the damage.

No wrong answer was seen. By reading, that member would have judged edits against another version than the others did, had it come to lead.

## Cause

The write that mends the record expected the damaged bytes, and each copy judges a condition for itself. So it aborted on the sound copy, as did every later edit.

## Fix

That write has no condition (`coordinator/metadata/layout.rs`). It is still made only by the node that has just made a leap, while its map is at that leap. No format or protocol has changed.

## Test

`a_learners_sound_copy_of_the_metadata_group_is_written_over_with_the_damaged_one`, on real nodes, fails without the fix.

## Cost

None was found. By reading, an edit that is tried just as the damage is met still reaches only the learner's copy. Its record from before the leap is never read, but the copies then differ, and `keep-copy` must settle that.

## Review

A developer who did not write the fix staged it on three real nodes, once each: damage three times in a row, a learner that was down during the damage and paused as it came back, and a voter that was killed just after its leap.
Each time the three copies ended alike, and the map took edits. The edit that the cost foresees did leave them different: [bug 259](259-aborted-edit-reaches-a-learner.md), which is fixed. A learner of an earlier release was not tried.
