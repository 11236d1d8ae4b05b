# 177. A drained node was given replicas

**Status:** fixed.

**Found by:** a tester of the core.

## How it showed

On five real nodes, node 5 was drained, and a group was moving to node 4, which was dead. Once that was given up on, the group went to node 5.

## Cause

A move that lost its target was sent to the best node that was left, even if that was drained, full or down. Only the rebalancer checked.

## Fix

Such a move goes only to a node that can be given a replica now (`Survey::open_successor`). Otherwise it is called off, or if its source is gone too, it waits for either.
A `Move` that leaves the choice to the cluster is refused if every node that could take it is full.

## Test

`a_drained_node_is_not_given_a_move_that_has_lost_its_target` uses real nodes, and fails without the fix.
`a_move_that_loses_its_target_is_called_off_rather_than_sent_to_a_drained_full_or_down_node`, `a_repair_that_loses_its_target_waits_for_an_open_node_or_for_its_source` and `a_move_to_any_node_is_refused_if_all_are_full` cover the planner.
`the_rules_hold_under_any_commands` now also demands that no drained node gains a group.

## Cost

More moves end as `ABORTED`. A group whose only spare node is drained stays short of a copy until that is resumed.

## Review

With the old choice of a successor, and no refusal for full nodes, all four tests of the planner fail. Three drains during repairs on real nodes [left nothing stuck](176-repair-outlasts-the-absence.md#review). No full disk was staged.
