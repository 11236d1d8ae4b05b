# 485. Very many legs of one time made a backup that could not be restored, and a statement that was refused

**Status:** fixed. The tests are `very_many_small_legs_of_one_time_are_restored_in_pieces`, `a_page_of_history_that_exceeds_a_request_is_backed_up_and_restored`, `a_statement_gives_over_a_mebibyte_of_changes_of_one_time` and `a_statement_goes_on_within_one_time_in_either_direction`.

**Found by:** [reading](../124-ties.md).

## How it showed

A thousand legs were given one time by hand, and their page exceeded the 256 KiB of a request. On real nodes that takes fifty or more that vote one nanosecond, which has not been seen.

## Cause

An account's changes of one time share a page, and a restore sent each page in one write.

## Fix

The command cuts a page of over 128 KiB between its changes, and the group appends those pieces in order. The stored page, its sums and the backup are as before, so earlier backups load too.

A statement could not end within one time either, since programs that page by time would skip changes. So over 1 MiB of such changes was refused.
A caller may now set `may_split`, and go on with `after_request_id` from a page that `is_split`. That is keyset pagination on the whole of history's order, which is time and then request id. The four clients do so.

## Cost

Each piece of a restore rewrites its page, and a slice has only that write in flight meanwhile. A caller that does not set `may_split` is refused as before.
