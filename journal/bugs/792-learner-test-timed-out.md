# 792. A damaged learner of the metadata group was once not seen to get another copy

**Status:** fixed. The fault was the test's.

**Found by:** `a_learner_of_the_metadata_group_whose_copy_differs_gets_another`, which gave up waiting in one of three runs of the whole suite. It then passed 60 runs of 60.

## Cause

The test damaged the learner's copy as soon as it saw that role. A learner shows the role before it has stored all that it was sent, so the damage could be lost, and there was then nothing to find.
The test polls, and so seldom came that early. A probe that asked without a pause, and then compared the two copies, found them still alike in 8 runs of 24.

A first guess was that the role shows before any snapshot has come. That was wrong: with snapshots withheld, the node never became a learner.

## Fix

The test first waits until the learner's copy equals the leader's. With that wait, the probe found the damage in place in 36 runs of 36.
