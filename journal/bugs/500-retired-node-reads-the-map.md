# 500. A retired node's certificate could read the map until it was revoked

**Status:** fixed. The tests are `nor_does_it_learn_of_a_node_that_joins_later` and `a_node_that_was_retired_in_its_absence_gives_its_word_and_reads_no_later_map`.

**Found by:** a reading of the fix of bug [399](399-departed-node-was-believed.md).

## How it showed

A node that had retired and exited was started on an older disk, and stored the address of a node that had joined since. The map has addresses, disks and placement, and nothing of any account.

## Cause

The map was how a node learnt that it has retired.

## Fix

A retired node gets the edits up to the one that retired it, and no later one (`control/coordinator/departure.rs`). If those are no longer at hand, or it has given its word, it gets only a note that it has retired.
It stores that, stops every replica, and gives its word to the node that told it, which has it put in the map. Its own map may be too old to find the metadata group.
Meanwhile it gives restarted members no vote floors, since it has deleted its replicas and has no newer map to show for that.

A node without a map stops on such a note only if the retired node had its address, or most of the nodes in its file send one. So one stray answer from another cluster stops no new node.

**A wrong guess.** The first version always sent only the note. A node would then act on an edit that it does not hold, and `cluster recover` assumes that no survivor has. With the edits, that is left only for a node that was away for long, or whose informant has restarted.

## Cost

Two notes and one stored key. Until it is revoked, the certificate can still open a link, and see the cluster's id, the map's version and the nodes' ids and boots. Before its last word, it is still believed in some of what it says.
