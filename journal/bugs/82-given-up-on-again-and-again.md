# 82. A node that few can reach is given up on, and refilled, again and again

**Status:** open.

## How it showed

In the simulator, under a partial cut that outlasted `--repair-after`, the map never came to rest in 5 of 100 runs. In the one that was traced, a node was given up on, let in again, and given groups anew, over and over.

## Cause

Not confirmed. It does not depend on [the fix of bug 41](41-fence-stops-a-majority.md), in whose review it was found.

## Fix

Not tried yet.

## Test

`a_node_that_few_can_reach_is_not_given_up_on_and_refilled_for_ever`, which is expected to fail.

## Cost

None yet.
