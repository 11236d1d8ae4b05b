# 106. Sleeping groups kept entries beyond the budget

**Status:** fixed.

**Found by:** the review of commit 7c70588, as a suspect. A developer then reproduced it.

## How it showed

With a member that was present but took nothing, idle groups kept entries for it in nearly three quarters of the memory for entries. New entries could then take all of that memory again.

## Cause

A group gives up what it has retained only in a turn, and one that sleeps has none.

## Fix

A group that is about to sleep moves those entries to the spool, once the node retains more than an eighth of that memory. The leader of a hot group keeps its own, which a laggard needs to catch up.

## Test

`groups_that_sleep_keep_little_in_memory_for_a_member_that_lags` fails without the fix.

## Cost

Such entries reach the spool sooner. Sleeping groups can still exceed the budget by an eighth, and by what the leaders of hot groups keep until their next turn.

## Review

The change was read and its test was run, and nothing was found. The bound holds because a group looks at the node's total after it has counted its own entries. It was not attacked further.

A later tester slowed one member's syncs to 0.4 s, and then to 3 s, on real nodes of 256 MiB, and wrote about 150 MB to 14 of its groups.
Their leader's entries took up to 17 MiB meanwhile, and under 0.1 MiB once the writes had stopped, with the rest in the spool. The member caught up, and all copies were equal.
