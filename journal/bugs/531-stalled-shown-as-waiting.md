# 531. `status` showed a node with a stalled store as `waiting`

**Status:** fixed. The test is `a_node_whose_store_has_stalled_hands_its_groups_over_and_health_says_so`.

**Found by:** an independent test of the store.

## How it showed

The manual says `stalled`, or `slow` before that.

## Cause

Any complaint of a node came before its health. And only a stalled log gave the health `stalled`.

## Fix

A node whose store has stalled says so of itself, and both words come before `waiting`.

## Cost

None.
