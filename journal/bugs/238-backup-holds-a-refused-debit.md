# 238. Every second backup took a damaged follower's copy, with a debit that had been refused

**Status:** fixed.

**Found by:** a tester of the operator's tools, on real processes.

## How it showed

A balance of 100 was damaged to 101 on a follower. A debit of 101 was refused for its floor, but ran on that follower. With all nodes up, four backups restored 100, 0, 100 and 0. Those of 670c927 were right.

## Cause

The follower was asked to confirm the leader's reading. Its version was higher, so its reading passed for a later write, and was compared with nothing.

## Fix

That of [bug 237](237-sound-copies-count-as-behind.md). The follower finds that it is out of step with its leader, and a third copy decides.

## Test

`a_debit_that_ran_only_on_a_damaged_follower_is_in_no_backup` fails without the fix. The tester's script failed before it, and passes with it.

## Cost

See [bug 237](237-sound-copies-count-as-behind.md).

## Review

The fix held, and its test on real processes fails with the program of 401f03b1. [Bug 237](237-sound-copies-count-as-behind.md#review) says what was tried.
