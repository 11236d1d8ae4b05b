# 149. A command for one node was answered by another that had taken its address

**Status:** fixed.

**Found by:** a tester of the operator's tools, as a suspect. A developer then reproduced it.

## How it showed

Node 5 was down, and node 4 had moved to its client address. `export --group G --node 5` printed node 4's copy, and exited 0. An operator who compares copies would have chosen by the wrong one.
`keep-copy --reinstate`, `status` and the censuses went to the wrong node in the same way.

## Cause

A call [named its cluster](26-another-cluster.md), but not its node.

## Fix

A call for one node names it in the header `quillmark-node`, and any other node refuses it unread (`gateway/strangers.rs`). `Client::node` does that for every command, and so do the scrubber, the surveys and forwarding.

`recover` and `destroyed` were not misled: they go by what each node says of itself, and an order of `recover` names the boot that it is for. `destroyed` now names the node as well.

## Test

`a_command_for_one_node_is_not_answered_by_another_that_has_its_address` fails without the fix.

## Cost

The API has one more header. Nodes of earlier builds ignore it.

## Review

On five real nodes under writes, three pairs of nodes swapped addresses in turn. `export --node` for the node that was away failed each time, and worked once it was back. `destroyed` refused the node that had moved.
A backup and `keep-copy` worked afterwards, and all of about 15,000 additions were counted exactly once. No fault was found.
