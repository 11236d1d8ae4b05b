# 34. `cluster add` handed out a running node's id, and said Done

**Status:** fixed in part. Two nodes that have both yet to start can still be given one id.

## How it showed

The cluster grew twice, from two copies of `cluster.toml`. The second command gave out id 4 again, took the running node 4 for the new one, and exited 0. The command that it printed then ended that node.

## Cause

It looked only at the file, and followed the node by its id alone.

## Fix

It asks every node, goes above the highest id that any knows, and refuses one that is retired or is in use at another address. While it follows, it fails if a node with another address has joined under that id.
A repeat is still harmless. The cluster cannot know of a node that is only listed, so with `--no-wait` two copies of the file can still give one id to two nodes that have both yet to start.

## Test

`an_old_copy_of_the_file_does_not_hand_out_the_id_of_a_running_node`. What is left is shown by `known-issues/plain/add_from_two_copies.py`, which is expected to fail.

## Cost

While the cluster does not answer, the command needs `--id`.

## Review

The reproduction held again. The id of a running node and that of a retired one were refused, a repeat was harmless, and the id was right with the metadata group's majority down.
Two copies of the file gave id 6 to two nodes that had not started. Once the first had joined, the second copy's command was refused, but the line that it had printed earlier is still there to be run.
A fix needs the cluster to reserve ids, which is a new kind of record in the map. It was not tried.
