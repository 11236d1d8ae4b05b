# 150. A node exited because another cluster still called its address

**Status:** fixed.

**Found by:** a tester of the operator's tools, as a suspect. A developer then reproduced it.

## How it showed

Node 3 of one cluster was dead, and node 3 of another was moved to its addresses. It exited within seconds, in four starts of four, and said that its directory belonged to another cluster than its file.

## Cause

A node stops if most of the ids in its file are heard from another cluster. It counted every note, even the heartbeats that the other cluster was sending to its own dead node.

## Fix

It counts only the note by which a stranger answers one of its own. That shows where its own file leads (`coordinator/notes.rs`).

## Test

`a_node_goes_on_at_an_address_that_another_cluster_still_calls` fails without the fix. On real nodes, four starts of four then served every group.
`the_wrong_metadata_group_or_file_stops_a_node_and_destroys_nothing` still shows that a wrong directory stops a node.

## Cost

None. The notes are as before.

## Review

A real node was moved to the addresses of another cluster's dead node. It served on, no node of either cluster exited, and its own cluster's data was unchanged.
Started with the other cluster's file, it still exited within 8 s and said why, and then rejoined its own. No fault was found.
