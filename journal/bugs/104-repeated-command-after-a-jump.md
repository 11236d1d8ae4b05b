# 104. A jump of the clocks let a repeated move or change run again

**Status:** fixed.

**Found by:** the review of commit 7c70588, as a suspect. A developer then reproduced it.

## How it showed

A node was drained, and resumed by 1,100 later commands. Then all clocks jumped a day ahead. A late copy of the drain ran again, though its id was seconds old.

## Cause

Beyond the newest 1,024, the map forgot an id once it was an hour from the wall clock of the node that edits the map.

## Fix

Ids age by a time that goes on from that of the map's latest command, on each node's monotonic clock (`placement/command_clock.rs`). Only a cluster's first command takes the wall clock. The map's format is as it was.

## Test

`a_jump_of_all_clocks_does_not_let_a_repeated_command_run_again` fails without the fix.

## Cost

A node that restarts does not count the time since the last command, so ids may be kept for longer. A cluster that has had 65,536 commands in an hour may then refuse more for up to another hour.

## Review

**Broken:** with this fix, a restart did what a jump had done. See [bug 116](116-repeated-command-after-a-restart.md).
