# 148. A bad bit in a file's footer made later copies unreadable, and they counted as sound

**Status:** fixed.

**Found by:** a tester of the operator's tools, on real processes.

## How it showed

One bit was flipped at the end of a small table on a stopped node. After the start, each new copy on that node was unreadable at once. All nine groups were sent whole at every pass of the scrubber,
while `cluster wait` reported three copies. No wrong answer was seen.

## Cause

RocksDB opens a table before it asks whether to skip it, so [a detour](44-bad-block-costs-too-much.md) cannot lead around one that does not open. Start-up checked only the sizes of the files.
And a census asked only the replica, which knows nothing of a copy until a request or the scrubber has failed on it.

## Fix

- Start-up opens every table, and treats one that does not open like one that is missing: the store is set aside and rebuilt. A table stays open, so this holds for the whole boot.
- A store that has met damage tries the scans of each new copy as it installs it, and marks the copy if they fail.
- A census counts no copy as caught up that the store has marked or condemned.

## Test

`damage_to_the_end_of_a_file_is_reported_or_spares_later_copies` and `a_new_copy_that_cannot_be_scanned_does_not_pass_for_sound` fail without the fix. `a_group_with_a_bad_copy_is_short_of_it` covers the count,
but no test leads from a marked copy to `cluster wait` on real nodes.

## Cost

One bad footer now costs the rebuild of the node, whose log and votes are set aside with it. If it held a group's last copy, that copy no longer serves, though it stays in `set-aside-N`.
If the disk returns an I/O error for a footer, the node does not start. Health still cannot know of damage that nothing has read.
