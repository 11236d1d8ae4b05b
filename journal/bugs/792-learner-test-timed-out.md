# 792. A damaged learner of the metadata group was once not seen to get another copy

**Status:** open, and not traced. It is not known whether the fault is the product's or the test's.

**Found by:** `a_learner_of_the_metadata_group_whose_copy_differs_gets_another`, which gave up waiting in one of three runs of the whole suite. It then passed 60 runs of 60, twenty at a time, on the same build.

## What is known

The test damages a learner's copy, and waits until that node has both counted the damage and received a further snapshot. The failure does not say which of the two was missing.
One guess is that a snapshot replaced the damaged copy before any edit had met it. The test should print both counts when it gives up.
