# 340. Reads of many accounts, and deletes of large values, take a node past `--memory`

**Status:** partly fixed: the reads are, and the deletes are not. The tests are `reads_that_could_find_much_take_turns_and_one_that_cannot_fit_is_invalid_after_one_pass` and `reads_that_wait_for_late_groups_give_up_their_turns_and_are_bounded_too`. The expected failure is `deletes`, in [memory.py](../../known-issues/plain/memory.py).

**Found by:** independent tests of the guards, the store and the core.

## How it showed

Reads of 15 large values in each of 16 accounts took nodes with `--memory 256MiB` to as much as 411 MiB. They got `BUSY`, though they could only be `INVALID`. Deletes of large values pass the limit too.

## Cause

The coordinator of a read kept two passes of up to 16 MiB, was charged only for the request, and looked at the size last.

## Fix

A pass is charged for the most that it could find before it asks, and waits its turn within 16 MiB. Of the pass before it, only a digest is kept.
A read whose results are over twice the limit is `INVALID` after one pass. One that is nearer is told so once two passes agree, since a value that moves could be counted twice.

## Cost

A node runs at most 256 gets of such reads at once, or scans in 16 groups, and as many again for groups that are late. Others wait their turn.
