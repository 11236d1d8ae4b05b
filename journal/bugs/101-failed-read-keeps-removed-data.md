# 101. One failed read in a purge left removed data on the disk for ever

**Status:** fixed.

**Found by:** the review of commit 7c70588, as a suspect. A developer then reproduced it.

## How it showed

It was found by reading, and the test below then showed it. `cleanups_pending` said 0 while a removed copy could still be read from its file, also after a restart.

## Cause

A read that fails once marks its file as damaged. The purge passed over that file, and took the copy off the durable list all the same.

## Fix

A copy that a damaged file may still hold stays on the list, and counts as pending (`state/purge.rs`). Damaged files are tried again with each purge, and otherwise after 5 s and then at intervals
that double, up to an hour. So a file that was only briefly unreadable also stops being in the way of merges.

## Test

`a_copy_stays_listed_until_a_file_that_could_not_be_read_is_free_of_it`, with and without a restart. It fails without the fix.

## Cost

Beside a file that [cannot yet be rewritten](44-bad-block-costs-too-much.md#limits), `cleanups_pending` stays above 0, and each purge reads that file again.

## Review

The random trial under [bug 44](44-bad-block-costs-too-much.md#review) runs purges beside damaged files, with restarts, and found no wrong read. No other attack was staged.
