# 259. An edit that aborts on the metadata group's damaged voter stays in a learner's copy

**Status:** fixed by [proved copies](../49-copies.md). No earlier release can link, and a learner whose receipts differ gets another copy. The test is `a_learner_of_the_metadata_group_whose_copy_differs_gets_another`.

The rest is as it was written for version 0.2, when its status was: open for a learner that runs an earlier release, and otherwise fixed. It is what remained of [bug 252](252-mend-skips-a-learner.md).

**Found by:** a developer, in the review of that fix, on real nodes. Its author had foreseen it.

## How it showed

The metadata group had one voter, and a learner with a sound copy. The voter's record of the map's version was damaged, and an edit was tried at once. After `recover`, a third node joined.
`status` said healthy, but the former learner's copy differed from the others. That showed in two runs of three.

No wrong answer was seen. The map took edits with either of the other nodes down, and `keep-copy` made the copies alike.

## Cause

Each copy judges the edit's condition for itself, so only the learner stored it. Writing over the copy after a leap left two traces of that: the edit's delta, and the group's count of writes, which is part of a copy's checksum.

## Fix

The write that mends the version now removes both (`coordinator/metadata/layout.rs`).

- It deletes the deltas around the last sound version. That version is read from the copy's last delta and its head, so it needs no memory of an earlier boot or leap.
- It has the voter's next count as its `restore_epoch`. In the metadata group, such a write sets the count to its epoch (`ledger/lib.rs`). No other write to that group has one.

Deleting the deltas alone was tried, and left the copies different.

## Test

`an_edit_that_only_a_learners_copy_took_leaves_no_trace_after_a_leap`, in the coordinator, does not depend on timing. It fails without either half of the fix.
`an_edit_that_aborts_on_the_metadata_groups_damaged_voter_leaves_no_trace_on_a_learner`, on real nodes, replaces the expected failure. That passed in three runs of three with the fix, and the new test failed in two of two without it.

## Cost

The mend takes one more read. No format has changed, but the meaning of that one entry has. A learner that runs an earlier release does not set its count. So its copy still differs if an edit was tried, and `keep-copy` must settle that.
So run one release on all nodes before such a `recover`.

If the record that holds the copy's head is damaged too, and no edit has followed the last leap, a learner's delta can still be missed.

## Review

A tester who did not write the fix reran the first script, which passed. Then two more disks were destroyed, the former learner was revived, and it was damaged twice and killed just after each `recover`. Each kill called for another, as it does without the fix. The three copies ended alike, and without the fix they did not.

**The fix had made a mixed cluster worse.** Its epoch was the leap's version, which a learner on 401f03b1 did not take as its count. So the copies differed even if no edit was tried, in two runs of two on real nodes, where they had been alike before. `keep-copy` settled it.
The reviewer made the epoch the voter's next count, which such a learner reaches by counting on. `a_learner_of_an_earlier_release_counts_the_mend_as_its_voter_does` fails without that. With it, the real copies were alike in two runs of two, and the first script and the second loss passed again. The simulator's seeds were not run again for this change.

Another tester has read it (c83da058) and found no fault, by reading only. One lead was not checked: a write that commits between the read and the mend would leave a learner of an earlier release one ahead.

If that learner did take an edit, it stays one ahead, as it did before the fix. `an_edit_that_only_a_learner_of_an_earlier_release_took_leaves_no_trace` is expected to fail. It stands in for that release with a data group's ledger.
