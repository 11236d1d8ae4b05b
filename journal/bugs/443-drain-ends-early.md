# 443. With one link cut, `cluster drain` ended early

**Status:** fixed. The test is `a_drain_is_followed_to_its_end_though_one_node_takes_the_drained_one_for_down`.

**Found by:** reading, in an independent test of the operator's tools.

## How it showed

With the link between nodes 1 and 3 cut, 7 of 8 runs of `cluster drain 3` exited 0 and said that the node led no group. It led up to 2,562.

## Cause

The command does not wait for a node that is down. It took the word of whichever node answered first.

## Fix

A node counts as down only if no other node that answers hears it. Its own count is not enough: a node that is cut off from all keeps its parked leaders, and would be awaited for good.

## Cost

Draining a node that is down asks all the others, and waits up to `--timeout` for any that is silent. If cut links keep a node from handing some group over, the command waits until they are back.
