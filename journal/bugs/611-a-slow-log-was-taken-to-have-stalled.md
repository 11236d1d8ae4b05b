# 611. A slow log that kept syncing was taken to have stalled

**Status:** fixed in part. The test is `a_log_that_is_slow_has_not_stalled_and_one_that_hangs_has`.

**Found by:** `every_kind_of_request_to_a_hot_account_succeeds_at_any_pace`, once a change to heartbeats had shifted the course of its one seed.

## How it showed

With syncs of 600 ms and a hot account, a node now and then counted as stalled for a moment, and lost its leaderships. A transaction on that account then starved.

## Cause

A write may wait for the sync under way, be held back from the next for the sake of quiet writes, and then need its own. That is three syncs and a little more, and the limit was three.

## Fix

The limit is three and a half usual syncs. It is still 700 ms where a sync takes up to 200 ms.

## What is left

The test's body at that pace was run on 16 seeds. It passed in 6 before, and in 11 with a limit of four syncs, which was tried first. The other five were not traced. In the one trace that was read, a leg also waited 18 s at a hot account's gate, was given up as late, and had to be begun again.
So the test, which runs one seed, can still fail when an unrelated change shifts its course.
