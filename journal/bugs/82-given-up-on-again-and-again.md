# 82. A node that few can reach is given up on, and refilled, again and again

**Status:** fixed.

**Found by:** the simulator.

## How it showed

In the simulator, under a partial cut that outlasted `--repair-after`, the map never came to rest in 5 of 100 runs. In the one that was traced, a node was given up on, let in again, and given groups anew, over and over.

## Cause

A node is judged by its neighbours. Once the repair had taken away those that missed it, nobody objected to its return, which also called the repair off.
The rebalancer then gave it groups with the very nodes that it could not reach. It does not depend on [the fix of bug 41](41-fence-stops-a-majority.md), in whose review it was found.

## Fix

Lifting a fence and calling off a repair are now two things. A node that was given up on asks for the second only once every running node has answered its ping, since any may become its neighbour.
Until then it asks only to be unfenced, as the placement driver does for a node that is needed, so it votes in the groups that it still has. `quillmark status` names the nodes that it cannot reach.
It does not wait if fewer than three others are left.

## Test

`a_node_that_few_can_reach_is_not_given_up_on_and_refilled_for_ever`, which also demands that the node is taken back once the cut is mended.

## Cost

- **Capacity.** One cut link keeps a node that was given up on empty, for as long as it lasts.
- **Protocol.** Two new notes and one command. A return from a repair may take one more edit.

## Review

By reading, `Unfence` is refused wherever `Join` is for the same disk, is sent only after the map is confirmed, and ends the same marks. No new attack was staged.
A node that was given up on also stays empty for a dead node that the map does not show as missing, as when all that node's neighbours died with it.

A later tester cut one of nine real nodes off from five to seven of the others for 40 s, under load and with a `--repair-after` of 8 s, ten times.
Each time it was given up on and emptied, and the map's version then stood still for the last 25 s of the cut. It was taken back within seconds of the cut's end, and no answer was wrong.
