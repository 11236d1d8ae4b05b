# 116. A restart of the node that edits the map let a repeated command run again

**Status:** fixed.

**Found by:** the second reader of the fix that it follows.

## How it showed

With [the fix of bug 104](104-repeated-command-after-a-jump.md), a cluster had no command for an hour. The node that edits the map was restarted, and recorded a drain and 1,100 later commands.
Then another node took over, and a late copy of the drain ran again, though its id was seconds old. All clocks were right.

## Cause

The restarted node went on from the time of the last command, without that hour. The others had counted the hour, and kept their own reckoning since it was later. By theirs, the new ids were an hour old at once.

## Fix

On seeing a new command, a node sets its reckoning back to at most a second after that command's time. The second lets the time go on while commands follow each other closely.

## Test

`a_restart_of_the_node_that_edits_the_map_does_not_let_a_repeated_command_run_again` fails without the fix.

## Cost

A change of the editing node can still shorten an id's hour by a second. Where an edit takes over a second to commit, ids are kept for longer.

## Review

By reading alone, no fault was found. A node that sees a command late, or an older map, only sets its reckoning further back, which keeps ids for longer.
