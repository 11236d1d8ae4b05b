# 81. A member of the metadata group stayed one entry behind after a lost notice

**Status:** fixed.

**Found by:** the simulator.

## How it showed

In the simulator's seed 9000900188 the cluster never fell quiet. A cut of 74 ms had swallowed the notice that the last edit was committed, and one follower did not apply it. No answer was wrong.

## Cause

A notice is sent once, and only the next write or review repeats it. The metadata group may have neither for days.

## Fix

That group's followers already ask their leader once a second whether it leads. One that holds an entry which it does not know to be committed now also asks for a notice.
A data group's follower still waits for the next write or review.

## Test

`a_member_of_the_metadata_group_that_missed_the_last_notice_asks_for_it` fails without the fix.

## Cost

Two more messages, at most once a second for each such follower.
