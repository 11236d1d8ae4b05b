# 148. A bad bit in a file's footer made later copies unreadable, and they counted as sound

**Status:** fixed in part. See "What is left".

**Found by:** a tester of the operator's tools, on real processes.

## How it showed

One bit was flipped at the end of a small table on a stopped node. After the start, each new copy on that node was unreadable at once. All nine groups were sent whole at every pass of the scrubber,
while `cluster wait` reported three copies. No wrong answer was seen.

## Cause

RocksDB opens a table before it asks whether to skip it, so [a detour](44-bad-block-costs-too-much.md) cannot lead around one that does not open. Start-up checked only the sizes of the files.
And a census asked only the replica, which knows nothing of a copy until a request or the scrubber has failed on it.

## Fix

- Start-up opens the tables, and notes the first that does not open as damaged. Cleanup [drops it](44-bad-block-costs-too-much.md) once the copies within its range have been replaced.
- A store that has met damage tries the scans of each new copy as it installs it, and marks the copy if they fail.
- A census counts no copy as caught up that the store has marked or condemned.

## What is left

While the file is there, it can still fail the scans of copies that have no key in it. Those are replaced again and again, and their groups count as short of a copy.
A copy within its range is replaced only once a request or the scrubber has failed on it, or room is short, so on a large node that can take days.
`damage_to_the_end_of_a_file_is_reported_or_spares_later_copies` shows it, and is expected to fail. To set the store aside cured this, but lost data: see the review.

## Test

`a_new_copy_that_cannot_be_scanned_does_not_pass_for_sound` fails without the fix, and `a_bad_footer_costs_neither_the_log_nor_other_copies_and_goes_with_its_own` with its first form.
`a_group_with_a_bad_copy_is_short_of_it` covers the count, but no test leads from a marked copy to `cluster wait` on real nodes.

## Cost

A new copy that is marked is replaced at once, so while the file stays the node takes snapshots without a pause: about 50 a second, with eight small groups. Health still cannot know of damage that nothing has read.

## Review

The fix first had start-up set the store aside if any table did not open. That lost data. Three real nodes were killed, and each had a bit flipped in the footer of one table of data.
All three set their stores aside, and `status` suggested `init`. The build of 0b2396f, staged alike, was healthy within 15 s and had every key. That part was undone, and the same staging then kept every key too.
A bad footer in a table of the node's own records still costs its store, as it did before.

With one bad footer on one node, 19 of 21 small clusters healed by themselves within 30 s. In the other two, copies were still being replaced after 30 s, and `cluster wait` rightly failed.
One of those was watched further, and had healed after about 70 s.

I/O errors from the tables of all three nodes during start-up set nothing aside, and every key was there once they had passed. A limit of 100 descriptors was refused, with nothing set aside.

The undoing was then run once more by another tester. With a bad footer in a table of data on all three nodes, none was set aside, and every key was there.
With one in a table of their own records, all three still set their stores aside, as 0b2396f does.
