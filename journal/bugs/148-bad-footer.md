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

- **A file that does not open is given a stand-in** (`state/tables.cc`), which RocksDB takes for an open one. So a detour can skip it. Every read that needs the file tries to open it again, and fails if that does, so nothing that the file hides can show,
  and an error that passes costs nothing. A detour now tells files by their numbers. Their counts of entries, by which it did, could be equal.
- Start-up notes every such file as damaged. Cleanup then finds the copies within its range, [has their groups scrubbed](44-bad-block-costs-too-much.md#fix), and drops the file once they have been replaced.
  The scrubber's rules decide, so a copy goes only if a readable one can replace it. Nothing is set aside.
- A store that has met damage tries the scans of each new copy as it installs it, and marks the copy if they fail.
- A census counts no copy as caught up that the store has marked or condemned.

The first two came later. Until then such a file still failed the scans of copies that had no key in it, and those were replaced again and again.

## Test

`damage_to_the_end_of_a_file_is_reported_or_spares_later_copies` was expected to fail, and passes unchanged. `a_bad_footer_costs_only_the_copies_in_its_range_and_each_of_them_once` and, on real nodes,
`the_same_bad_footer_on_two_nodes_is_mended_without_a_request` fail without the later parts.
`a_file_that_could_not_be_opened_for_a_while_loses_nothing` and `files_that_none_of_the_three_nodes_could_open_for_a_while_lose_nothing` have the error pass.

`a_new_copy_that_cannot_be_scanned_does_not_pass_for_sound` fails without the third part, and `a_bad_footer_costs_neither_the_log_nor_other_copies_and_goes_with_its_own` with the fix's first form.
`a_group_with_a_bad_copy_is_short_of_it` covers the count, but no test leads from a marked copy to `cluster wait` on real nodes.

The first reproduction now holds with each of its four tables. The trial under [bug 44](44-bad-block-costs-too-much.md#test) had bad footers too.

## Cost

The wrapper is 280 lines of C++ that use RocksDB's inner headers, and refuses to compile against another version. Every read of a file takes one more virtual call, which was not measured. No format changed.

Every copy within the file's range is replaced once, even one that had no key in it, since the file's filter cannot be read either. Health still cannot know of damage that nothing has read.

## Review

This was before the stand-in.

The fix first had start-up set the store aside if any table did not open. That lost data. Three real nodes were killed, and each had a bit flipped in the footer of one table of data.
All three set their stores aside, and `status` suggested `init`. The build of 0b2396f, staged alike, was healthy within 15 s and had every key. That part was undone, and the same staging then kept every key too.
A bad footer in a table of the node's own records still costs its store, as it did before.

With one bad footer on one node, 19 of 21 small clusters healed by themselves within 30 s. In the other two, copies were still being replaced after 30 s, and `cluster wait` rightly failed.
One of those was watched further, and had healed after about 70 s.

I/O errors from the tables of all three nodes during start-up set nothing aside, and every key was there once they had passed. A limit of 100 descriptors was refused, with nothing set aside.

The undoing was then run once more by another tester. With a bad footer in a table of data on all three nodes, none was set aside, and every key was there.
With one in a table of their own records, all three still set their stores aside, as 0b2396f does.

### Of the stand-in

A tester found no lost key and no wrong answer, in [the trials of salvage](44-bad-block-costs-too-much.md#of-salvage). Over 2,000 of their flips were in footers, some on all four nodes at once.
No store was set aside. Tables of a node's own records were not damaged, and reads were not made to fail with I/O errors.

Without the wrapper, `damage_to_the_end_of_a_file_is_reported_or_spares_later_copies` fails, and so do three of the four other tests in the store's `footers.rs`.
