# 24. A paused restore undid acknowledged deletes

**Status:** fixed.

## How it showed

One restore was paused, and a second finished. Clients deleted keys. The first woke, and put them back.

## Cause

A write was guarded only by its keys being missing, and each attempt had a fresh deadline.

## Fix

The bookmark names the command that owns it, and every change to it is guarded by that name (`backup/claim.rs`). The owner records a time 10 s ahead in it, and only then
gives its writes that deadline. A command that takes over succeeds only 5 s after the recorded time, and once every node that answers refuses that deadline by its own clock.
It waits in the same way for a write of its own whose outcome is unknown. A new bookmark counts only once the cluster has been found empty after it was made.

A request touches one account, so no guard can tie a write to the bookmark, and a deadline is all that can stop it. At first this needed that no node's clock goes back, and that
one which cannot be asked is less than 5 s behind: with its leader's clock set back by 45 s, the paused restore put the keys back again. Since the fix of [bug 54](54-wrong-clock.md) such a node goes by
the others' clocks, so it needs only that most clocks do not go back together. A command of an earlier version records no deadlines, and must still be dead before another takes over.

## Test

These fail at 7c70588: `a_paused_restore_does_not_put_back_keys_that_were_deleted_after_another_had_finished`,
`a_bookmark_that_was_made_too_late_does_not_let_a_restore_into_a_live_cluster`.
`a_paused_restore_puts_nothing_back_though_a_leaders_clock_has_gone_back` fails without the fix of bug 54.

## Cost

A restore that takes over lasts at least until 15 s after the earlier one last wrote. A new one looks twice more whether the cluster is empty. The bookmark has two more keys.

## Review

A restore was paused before each of its 15 sends in turn, while another finished and clients deleted keys. So were chains of three and four restores, in nine ways. None wrote afterwards.
Nor did one when one node or all were 20 s behind, when either command was 25 s ahead, or when the cluster was replaced at the same addresses.
A clock that goes back, or is far behind on a node that cannot be asked, was not staged in this review.

Four tests had to pause the command within about 3 s. It now stops itself just before it sends the write, which is also the worst moment.
