# 65. An election defeated the protection against a second jump of the clock

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

After two jumps ahead with an election between them, a group refused writes with ids though the clock was right.

## Cause

A leader's first entry has no time, and was applied as if its time were 0. The group took that for the true time.

## Fix

That entry changes nothing. Replicas must agree on this even if they replay a log of version 0.2, so it holds from the group's first entry of version 2, which its summary records.

## Test

`an_election_does_not_make_a_group_forget_the_true_time`, `entries_of_the_first_format_apply_as_they_did`.

## Cost

The new format of [bug 1](01-stored-replies.md).

## Review

The change was read, for replicas that replay entries of both formats, and nothing was found. It was not attacked further.

A later tester restarted three real nodes 98 times with their clocks 1 to 900 days ahead, in four spells, so that each step had an election and writes with ids. Between the spells the clocks were right, and a node was killed.
No new write was refused, and none ran twice when it was resent. The build before the fix was not run through this.
