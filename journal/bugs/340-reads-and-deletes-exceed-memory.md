# 340. Reads of many accounts, and deletes of large values, take a node past `--memory`

**Status:** partly fixed: the deletes are, and the reads can still pass the limit. The expected failure is [memory.py](../../known-issues/plain/memory.py). The tests are `reads_that_could_find_much_take_turns_and_one_that_cannot_fit_is_invalid_after_one_pass` and `reads_that_wait_for_late_groups_give_up_their_turns_and_are_bounded_too`. For deletes it is `deletes_of_large_values_all_get_done_within_memory`.

**Found by:** independent tests of the guards, the store and the core.

## How it showed

Reads of 15 large values in each of 16 accounts took nodes with `--memory 256MiB` to as much as 411 MiB. They got `BUSY`, though they could only be `INVALID`. Sixteen requests that each deleted 255 large values took all three nodes to over 330 MiB.

## Cause

The coordinator of a read kept two passes of up to 16 MiB, was charged only for the request, and looked at the size last.

A write copied every value that it replaced, and was held against its allowance only afterwards. So each of sixteen threads could hold 16 MiB for a write that would have no effect. So could the check of a leg.

## Fix

A pass is charged for the most that it could find before it asks, and waits its turn within 16 MiB. Of the pass before it, only a digest is kept.
A read whose results are over twice the limit is `INVALID` after one pass. One that is nearer is told so once two passes agree, since a value that moves could be counted twice.

A write now only counts what it replaces beyond its allowance, and the check of a leg counts all of it. No result changes. The second try is charged as in [bug 339](339-replies-outgrow-memory.md).
A transaction's values move as its intents end, so those count against further oversized steps, and what they free counts until it is stored.

The two reproductions for reads still failed in 8 of 10 runs on a crowded machine, at up to 288 MiB. No share counts what the apply threads work with, nor the unused parts of huge pages, which were 25 MiB even at rest.
Below 512 MiB a node now uses no huge pages. One run without them peaked at 230 MiB, beside one with them at 272.
Six apply threads in place of sixteen were tried on top of that, and undone: 2 of 6 runs still failed, at up to 278 MiB, and far more reads got `BUSY` in place of `INVALID`.
The next suspect is a step's reply. Its credits return as it enters a link's outbox, and each outbox may hold 16 MiB beside the frame that is being sent, which no share counts.

## Cost

A node runs at most 256 gets of such reads at once, or scans in 16 groups, and as many again for groups that are late. Others wait their turn.
While a node's intents are to move more than 24 MiB, or more than a quarter of its memory for entries if that is larger, further transactions that move large values get `BUSY`.
