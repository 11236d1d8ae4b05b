# 34. `cluster add` handed out a running node's id, and said Done

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

The cluster grew twice, from two copies of `cluster.toml`. The second command gave out id 4 again, took the running node 4 for the new one, and exited 0. The command that it printed then ended that node.

## Cause

It looked only at the file, and followed the node by its id alone.

## Fix

It asks every node, goes above the highest id that any knows, and refuses one that is retired or is in use at another address. While it follows, it fails if a node with another address has joined under that id.
A repeat is still harmless.

That left two nodes that had both yet to start, and two more things close it:

- **The cluster reserves the id** for the node's client address before the file is written, and the command takes the next id if it is refused.
  A reservation is kept among the map's recent commands, so no format on the disk changes, and is not forgotten before that node has joined.
- **An empty disk does not take the place of a node that runs at another address,** as one from a file that was edited by hand would have.
  It stores no map, so nobody learns its boot. It says why it waits, and goes on once the map has that node as missing.

A node that is listed by hand under the id of one that is *down* is still taken for its new disk. Nothing tells the two apart, and that disk is provisional like any other.

## Test

`an_old_copy_of_the_file_does_not_hand_out_the_id_of_a_running_node`, `two_copies_of_the_file_give_two_ids_to_nodes_that_have_yet_to_start`,
`an_empty_node_at_another_address_takes_an_id_only_once_its_holder_has_stopped` and `a_reserved_id_outlasts_any_number_of_later_commands`.

## Cost

While the metadata group does not answer, the command needs `--id`, and then says that the id is not reserved. An id that was reserved for a mistyped address stays so.
A node that moves and gets an empty disk at once waits up to 5 s longer. `Admin.Change` and the peer protocol have one more command.

## Review

The reproduction held again. The id of a running node and that of a retired one were refused, a repeat was harmless, and the id was right with the metadata group's majority down.
Two copies of the file gave id 6 to two nodes that had not started. Once the first had joined, the second copy's command was refused, but the line that it had printed earlier is still there to be run.
Reservations came after this review.

A later review looked for a replacement that waits for ever. On three real nodes, empty disks came up at new peer addresses after one node was lost, after one was lost while the others restarted,
and after two were lost. Each cluster came back with its data, by the same commands as ever. While the metadata group cannot serve, the new node still advises stopping the old one,
and what helps is `cluster destroyed`. Reservations were read, and their tests rerun.
