# 411. A full disk refused a transaction that only deletes

**Status:** fixed, from cluster version 10 on. The tests are `full_disks_take_large_deleting_transactions_from_all_leaders_at_once`, on real nodes, and `a_full_disk_takes_a_step_that_only_deletes_while_a_majority_has_headroom`.

**Found by:** [an attempt to create money](../checks/creating-money.md).

## How it showed

It got `BUSY`, though the manual says that deletes go on.

## Cause

Every step that begins work counted as adding data, whatever its legs did.

## Fix

A step whose legs neither put nor add goes on as a plain delete does.

That alone was tried first, and undone. An independent test stopped a cluster for good with it, in three runs of three: two leaders each let in an intent of 7 MB, and
those then kept out the steps that would have ended them. That was [bug 466](466-disk-fills-under-an-intent.md).

## Cost

Where groups have no majority without a full disk, the intents of one leader may move 8 MiB together. A larger intent gets `BUSY`, and is told to delete fewer keys at once.
