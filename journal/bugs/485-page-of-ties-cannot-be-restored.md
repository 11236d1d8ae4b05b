# 485. Very many legs of one time made a backup that could not be restored

**Status:** fixed, but for statements. The tests are `very_many_small_legs_of_one_time_are_restored_in_pieces` and `a_page_of_history_that_exceeds_a_request_is_backed_up_and_restored`. The expected failure is `a_statement_gives_over_a_mebibyte_of_changes_of_one_time`.

**Found by:** [reading](../124-ties.md).

## How it showed

A thousand legs were given one time by hand, and their page exceeded the 256 KiB of a request. On real nodes that takes fifty or more that vote one nanosecond, which has not been seen.

## Cause

An account's changes of one time share a page, and a restore sent each page in one write.

## Fix

The command cuts a page of over 128 KiB between its changes, and the group appends those pieces in order. The stored page, its sums and the backup are as before, so earlier backups load too.

## Cost

Each piece rewrites its page, and a slice has only that write in flight meanwhile. It needs cluster version 10, as any restore does.

A statement still cannot end within one time, since programs that page by time would skip changes. So over 1 MiB of such changes, which takes some 500 nodes, can be read only from the feed.
