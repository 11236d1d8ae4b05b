# 210. A whole ledger could not be read, if the metadata group was lost and no other group was

**Status:** fixed.

**Found by:** the developer of [bug 201](201-metadata-group-of-empty-members.md), as a suspect. A tester then showed it on real nodes.

## How it showed

1. Every group was on nodes 3, 4 and 5. Node 5 was cut off and fenced, and then nodes 1 to 3, which kept the map, were destroyed. Node 5 came back.
2. Groups had been revived on node 4, and the metadata group on node 1. Then node 1 was destroyed.

Both times `recover` said to back the cluster up now, but no group answered a read, and `backup` did not end. In the second case a restart and another `recover` helped. In the first they did not.

## Cause

The last leap lifts the fences, and lets a sole voter be read without the metadata group ([bug 78](78-fenced-survivor.md)). But `recover` ordered a leap only on its way to reviving some group, and here there was none.

## Fix

If the metadata group has no copy, `recover` ends only once every node has that leap, and knows that its map is the newest. It asks first, even if it revives no group.

## Test

`a_fenced_node_is_let_in_though_no_group_needs_reviving` and `groups_that_were_revived_before_the_metadata_group_was_lost_can_be_read` use real nodes, and compare every key. Both fail without the fix, the first since the command does not ask.
With it, the tester's stagings read every group and back it up, also after a restart. 1,500 of the simulator's seeds that need `recover` pass.

## Cost

In that case `recover` now asks, so a script needs `--yes`.

## Review

A tester looked for a cluster that `recover --yes` now harms, on real nodes under load, and checked what the clients saw. Each case ran once, and every promise held.

- Of six nodes, none was lost, or the five that keep the map were paused or restarted, or one and then another was destroyed. It made no leap, and while they were paused it refused.
- Of eight nodes, the five that keep the map were destroyed, and the groups were on the other three. They took writes after the leap, and after a restart of each node in turn. The backup ended.
  The same held in three runs in which moves to the destroyed nodes had just begun.
- As before, but one of the three had been cut off for nine seconds, and another came back on an old copy of its disk. With its link to the only current copy cut, the groups waited, also after the leap. They served once it was mended.

After a restart, `recover` leaps again although the groups serve. That did no harm. Not tried: a group with one destroyed disk and one old one.
