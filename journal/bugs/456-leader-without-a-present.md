# 456. A node without a present led every group

**Status:** fixed. The test is `a_node_that_gets_no_present_gives_way_to_one_that_has_kept_it_beside_a_wrong_clock`.

**Found by:** an independent test of the fixes, before they were released.

## How it showed

Of three nodes, 1 was ten minutes ahead, 3 died and 2 restarted. Every write got `BUSY`, though node 1 could have dated them. No release had this.

## Cause

No clock bore out node 2's, so it got no [present](../144-the-present.md). It stayed willing to lead, while node 1 was unwilling because of its clock.

## Fix

A node whose present is overdue is unwilling to lead, if a neighbour keeps to one or calls its own clock wrong.
Unwilling nodes hand over only to willing ones, so such a neighbour also counts as the better leader, as it does for a node that no client reaches.
A node that calls its own clock wrong never gives way like this, so no group goes back and forth.

## Cost

Writes are refused for some 5 s before the hand-over. The node reports itself as drained meanwhile, since heartbeats keep their format.
