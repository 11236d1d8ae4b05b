# 141. Tens of thousands of recent commands stalled every node's heartbeats

**Status:** fixed.

**Found by:** a tester of the core, on real processes.

## How it showed

Waves of 2,000 removals were asked for one group to a call, with no fault. From about the tenth wave on there were needless elections, up to 4,728 in one, and calls failed.

## Cause

For each command of an edit, every node went through all the commands that the map remembers, on the thread that sends heartbeats. The planner also copied them all for each.

## Fix

An edit goes through them once, which leaves the same map as before (`delta.rs`). The planner keeps an edit's new commands apart from the map's (`draft.rs`).

## Test

`an_edit_goes_through_the_remembered_commands_once_however_many_it_adds`.

## Cost

None. An edit that has a command still takes one pass over those remembered.

## Review

The reproduction passes, with no needless election in 16 waves. That the map ends as before was checked by reading only: the last command's pass forgets all that the earlier ones did.
