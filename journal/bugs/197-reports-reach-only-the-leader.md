# 197. A node that its groups needed was fenced, if its one neighbour could not reach the metadata group's leader

**Status:** fixed. Longer chains took [bug 208](208-requests-reach-only-the-leader.md), a change to its walks, and [bug 262](262-long-ways-take-minutes.md).

**Found by:** a tester of the core, on real processes, with random cuts of links.

## How it showed

Of five nodes, L led the metadata group. Y was cut off from L, and X from all but Y. After 3 s X was fenced, and Y learnt of that from the others.
The groups on X, Y and L then stopped for as long as the cuts lasted, though X and Y were a connected majority.

## Cause

Reports on missing and needed nodes counted only if they came straight to the leader. So L took Y for dead, and saw no need for X. [Bug 41](41-fence-stops-a-majority.md) had left that gap.

## Fix

A member of the metadata group that redirects such a report now also relays it to the leader, in the reporter's name (`coordinator/metadata/placement_driver.rs`). It counts like any other, but is not answered.
So the reporter goes on sending it to every member, as it already did with reports on missing nodes. The rules for fences and marks are as they were.

## Test

In `sim/staged/reports.rs`, these fail without the fix: `a_node_is_not_fenced_though_its_only_neighbour_cannot_reach_the_metadata_leader` and
`a_fence_is_lifted_on_the_word_of_a_neighbour_that_cannot_reach_the_metadata_leader`. The tester's staging held, in one run, and so did 20,000 seeds of the simulator.

## Longer chains

This relays a report once, and at once. If that is not enough, the report takes one of the detours of bug 208, like any other request. The nodes may be fenced until one is found.
`two_members_serve_though_they_reach_the_metadata_group_only_through_another_node` was expected to fail, and now passes.

A walk first ended after eight links, while the map spreads over any number. It also ended at a dead end, and mostly on a cut link to a member that the node does not watch.
It now has no fixed bound, backs out of dead ends, and seldom risks such a link (`coordinator/metadata/detours.rs`). Its chance to take `n` links falls as `1 / n`, so that few walks cross a cluster that has no leader to find.

`two_members_serve_at_the_end_of_a_chain_of_ten_nodes` was expected to fail, and now passes. `two_members_serve_at_the_end_of_longer_chains_and_of_those_with_dead_ends` has chains of 10 and 15 nodes.
In five of its eight seeds the group served 10 s after the cuts, and in two about 20 s later. In the last, where the only way on was a link without heartbeats, it took over a minute more.
That test first allowed 60 s, and then only demanded that the wait ends, until bug 262. Chains were first staged only in the simulator, of which 3,150 seeds also held.

## Cost

One more note in protocol 7. A node of protocol 6 ignores it and relays nothing. A report that goes to every member now reaches the leader up to five times.
By calculation, a walk that finds no leader among 60 nodes takes up to about 30 notes on average, where it took 8. A short detour that needs a link without heartbeats can take a few times longer to find.
The longer walks changed no format. A node of the last release still ends a walk that it gets after eight links.

## Review

A tester ran the staging again on five real nodes, and it held. So it did with Y cut off from a second member too, and the last member in its reach killed and started again. That is one run each.
With only the reports relayed, a node that was cut off from the leader and restarted beside a fenced one did not serve in 34 s, since its request to confirm the map did not arrive.

Another tester staged the longer walks on 16 and 21 real nodes. Both tests of chains fail without them. No answer was wrong in any run that was checked to its end, which the last row's was not.

| Chain | The group stopped for | After its far end was restarted |
|---|---|---|
| 10 nodes, the last release | over 65 s, until the links were mended | |
| 10 nodes | 9 s | |
| 10 nodes and 4 dead ends, two runs | 3 and 6 s | 5 and 2 s |
| 12 nodes, whose only way on has no heartbeats, two runs | 166 s, and over 106 s | over 70 s |
| 10 nodes and 4 dead ends, with the metadata group on the last release | 169 s | not measured |

So the slow seed is no accident of the simulator. A walk seldom risks a link without heartbeats, and a way that needs one at its far end took minutes to find. That is [bug 262](262-long-ways-take-minutes.md), which is fixed.
With no metadata leader and two restarted nodes, the 21 nodes used 0.44 cores, against 0.46 before any fault.
