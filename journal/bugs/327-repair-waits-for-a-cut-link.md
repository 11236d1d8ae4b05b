# 327. One cut link stops the repair of a dead node, or a move

**Status:** fixed. The tests are `a_dead_node_is_repaired_whichever_link_is_cut` and `a_group_moves_to_a_node_that_its_leader_cannot_reach`.

**Found by:** an independent check of clients' requests against the promises, on b7620627.

## How it showed

With one link of six nodes cut, some of a third, dead node's groups are never rebuilt, though other nodes could take them.

## Cause

The planner knows of no links. The leader waits for an absent learner without limit, and does not hand over to a member that reaches it.

The metadata group's leader also counted every node that it missed itself as down.

## Fix

Two nodes that report each other missing both run, so the planner takes that for a cut link. It prefers a target that reaches the members that stay, and plans nothing for a group whose last two are cut off from each other.
A leader hands over to a voter that reaches more of its learners, and is not handed the group back until they vote. [Entry 146](../146-moves-that-do-not-get-on.md) has the options.

## Cost

Up to two more handovers for such a move. The first comes after a second, or after 20 s if a copy had begun. Nothing new is sent or stored.
If the only voter that reaches the only possible target is drained or slow, the move still waits.
