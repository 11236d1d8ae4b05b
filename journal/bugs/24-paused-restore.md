# 24. A paused restore undid acknowledged deletes

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

One restore was paused, and a second finished. Clients deleted keys. The first woke, and put them back.

## Cause

A write was guarded only by its keys being missing, and each attempt had a fresh deadline.

## Fix

The bookmark names the command that owns it, and every change to it is guarded by that name (`backup/claim.rs`). The owner records a time 10 s ahead in it, and only then
gives its writes that deadline. A command that takes over succeeds only 5 s after the recorded time, and once every node that answers refuses that deadline by its own clock.
It waits in the same way for a write of its own whose outcome is unknown. A new bookmark counts only once the cluster has been found empty after it was made.

A request touches one account, so no guard can tie a write to the bookmark. At first only the deadline stopped it, and the keys came back when the leader's clock, or later
all clocks, were set back. So each write now also has an *epoch*: the version of the bookmark's group when its deadline was recorded. A group keeps the greatest epoch
that it has seen, in its summary, and refuses a write with a smaller one. That needs no clock:

1. Only the owner can record a deadline, so a later command's epochs are all greater than an earlier one's.
2. A slice counts as done only once each of its writes has been answered. If an attempt's outcome was unknown, the next has a greater epoch. The copies of one attempt share a request id.
3. A later command sends every write of each slice that is not done, and a write that aborts raises the epoch too.

So by the time that any command succeeds, each write that may still be under way has been overtaken in its own group.

A command of an earlier version records no deadlines, and must still be dead before another takes over. One that was paused before its claim took effect
is like one that is started later: it restores if it finds the cluster wholly empty.

## Test

These fail at 7c70588: `a_paused_restore_does_not_put_back_keys_that_were_deleted_after_another_had_finished`,
`a_bookmark_that_was_made_too_late_does_not_let_a_restore_into_a_live_cluster`.
`a_paused_restore_puts_nothing_back_though_a_leaders_clock_has_gone_back` failed before the fix of bug 54.
`a_paused_restore_puts_nothing_back_though_all_clocks_have_gone_back` and `a_write_of_an_earlier_restore_epoch_is_refused_whatever_the_time` fail without the epochs.

## Cost

A restore that takes over lasts at least until 15 s after the earlier one last wrote. A new one looks twice more whether the cluster is empty. The bookmark has two more keys.
A request has a new field, `restore_epoch`, which needs the admin role. The summary of a restored group is eight bytes longer. A few writes are sent twice whenever the epoch rises.

## Review

A restore was paused before each of its 15 sends in turn, while another finished and clients deleted keys. So were chains of three and four restores, in nine ways. None wrote afterwards.
Nor did one when one node or all were 20 s behind, when either command was 25 s ahead, or when the cluster was replaced at the same addresses.
A clock that goes back, or is far behind on a node that cannot be asked, was not staged in this review.

Four tests had to pause the command within about 3 s. It now stops itself just before it sends the write, which is also the worst moment.

A later review set all clocks back, which brought the keys back, and added the epochs.

Their second reader found no fault. On four real nodes a smaller epoch was refused through every node, forwarded or relayed. It still was after all were killed, and after three moves had replaced
every copy by a snapshot, and the digests were equal. A read raises no epoch, so only an admin's write can. A backup of a group with an epoch of 2^40 carried none: it was restored three times into one new cluster, which was emptied in between.
The summaries of 7c70588 have another version, and are never taken to hold an epoch. That, and that every replica takes the epoch from the entry alone, was checked by reading.

One limit remains. An admin, or anyone on a plain port, who writes with a huge epoch by hand keeps restores out of that group for good. The command [now says so](134-epoch-by-hand.md). A new cluster is the way out.
