# 791. Expired history could stay on the disk until the next expiry

**Status:** the likely cause is fixed. The failure was seen once, and could not be repeated.

**Found by:** `expired_history_leaves_the_disk_unasked_but_stays_for_a_copy_that_was_frozen_earlier`, which timed out once on a crowded machine.

## Cause

This was found by reading. A round lists the files of history when it begins, and passed over one that had since been merged. If that merge had begun before the cutoff was flushed, it kept the expired pages, in files that the round did not know of.

## Fix

A round that finds one of its files gone calls for another round.

## Test

There is no new one. The test above covers it only by chance.

## Cost

While merges go on, rounds may follow each other. They read 2 MB a second at most.
