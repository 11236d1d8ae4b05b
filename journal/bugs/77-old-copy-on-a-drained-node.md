# 77. An old copy on a drained node never caught up in idle groups

**Status:** fixed.

**Found by:** the second reader of bugs 4 to 10.

## How it showed

A drained node was started on an old copy of its disk, after two other disks had been replaced. Some of its replicas, that of the metadata group among them, stayed "recovering",
and `cluster wait` had not ended after 145 s. No answer was wrong, but those groups were short of a copy until their next write.

## Cause

A leader finds out what a member has forgotten by a notice, which it sends at each review. A replica that is still silent ignores it. The next review comes when the node is willing to lead, which a drained node never is.
The replica's campaign would do too, but it asks only the voters in its old log, and a copy from the first term still believes in the first leader. The simulator's operator resumes every drained node, and so hid it.

## Fix

On a node that is unwilling to lead, a replica that is below its floor prompts each member in the map, at each review. The leader answers with a notice.

## Test

`a_copy_of_a_drained_survivor_catches_up_though_nothing_is_written` and `a_drained_nodes_copy_that_knows_its_leader_catches_up_too`.

## Cost

When a drained node restarts, a few small messages for each group that was written meanwhile. The protocol is unchanged.
