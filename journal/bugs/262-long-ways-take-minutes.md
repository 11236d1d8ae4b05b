# 262. A group stopped for minutes, if its majority reached the metadata group only by a long way

**Status:** fixed.

**Found by** testers, in the review of [bug 197](197-reports-reach-only-the-leader.md#review) and in [the ninth check](../checks/promises/ninth-check.md).

## How it showed

Links were cut, so that two members of a group reached the other nodes only over a chain of ten or twelve. They were fenced, and the map brought them that news over the chain.
The group then took no write until their reports found the metadata group's leader. That took from 3 s to 166 s on real nodes.

The simulator showed a worse case. If the chain's only way on was a link to a node that was neither a neighbour nor a member of the metadata group, the group stopped for good.

## Cause

Each node searched on its own, by random walks. A walk had to cover the whole chain, and seldom risked a link without heartbeats, though the nodes further on had long found their ways.

And no walk ever went to a node that was neither a neighbour nor a member. The map does, as each node asks all the others for it in turn. So the fence crossed that link, and the reports never did.

## Fix

Both parts are in `coordinator/metadata/detours.rs`.

- A node that has had a verdict in the last 2 s sends walks on by the way that its own request took. Each node beside a cut link reports every second, so a way spreads from the leader outwards.
  One walk in four still takes a random step, in case that way has broken.
- A search also begins walks at two of the other nodes, in turn. It does so less often in a large cluster, since each may cost a connection.

The notes are as they were.

In the simulator, chains of 10 to 30 nodes with dead ends were staged. In half of the runs the far end had lost its other neighbours too. The times are from the cuts to the last write that failed, and a run ended at 200 s.

| Nodes | Runs | Over 10 s, before | Longest, before | Longest, after |
|---|---|---|---|---|
| 20 | 24 | 18 | 200 s | 8 s |
| 21 | 24 | 12 | 200 s | 6 s |
| 60 | 8 | 5 | 200 s | 8 s |

The simulator was widened for the last row, and that change was not kept.

On 20 real nodes under a recorded load, a chain of ten ended in a link without heartbeats. That is one run each, of 60 s, on a very busy machine. No answer was wrong.

| That link led to | The nodes ran | No write was taken |
|---|---|---|
| A member of the metadata group | 8e6a2685, without the fix | from 3 s to 57 s after the cuts |
| A member | the fix | from 3 s to 5 s |
| Another node | the fix, but 401f03b1 off the chain and at its middle | from 7 s to 12 s |

## A race that the fix showed

With the new walks, `a_node_that_is_stopped_as_it_is_cut_off_from_its_peers_has_none_of_them_fenced` failed. The stopping node's report now reached the leader, just as a routine round judged.
The peers that it named had not yet reported, and so did not count as live. Its word alone had a sound node fenced. By reading, a report that came directly could always do so.

A node now keeps its say for 150 ms after it is first named, and the reports are judged again then (`coordinator/metadata/absences.rs`). That test passes, unchanged. The figures above are from before this part.

## Test

In `sim/staged/reports.rs`, these fail without the fix:

- `two_members_serve_at_the_end_of_longer_chains_and_of_those_with_dead_ends`, which had no limit worth the name, and [now has one](../checks/changed-tests.md)
- `two_members_serve_though_their_only_way_out_is_a_link_without_heartbeats`

2,000 seeds of the simulator held.

## Cost

A search has up to six walks, where it had four. On 60 simulated nodes with no metadata leader, relayed notes rose from 950 to 1,480 a second, and all packets by 11%.
While no leader is found, the nodes together dial up to 125 others a second.

A fence can come 150 ms or so later, if it depends on another node that has just gone missing.

The group can still stop for some seconds, between the fence and its lifting. By calculation, one turn through all the other nodes takes about 30 s on 60 nodes, and a walk that is lost costs another.
No format changed. A node of the last release passes on a walk that has been given a way, but offers no way of its own, so a chain of such nodes is as slow as before.

## Review

A tester ran b91b6c4d, which has both parts of the fix, beside 8e6a2685 on real nodes under a recorded load. The machine was very busy. No answer was wrong, and no write was lost.

**One of the tests above failed in a full run of CI.** `two_members_serve_at_the_end_of_longer_chains_and_of_those_with_dead_ends` ended with "node 21 is fenced". The tester built nothing, and did not find the cause. [The test was wrong](../checks/changed-tests.md#a-chain-that-begins-with-all-three-members).

Chains of ten were staged on 20 nodes, for 45 s each. They ended in a link without heartbeats.

| That link led to | Longest time without a write, before | With the fix |
|---|---|---|
| A member of the metadata group | 42 s, to the end of the run | 2.7 s and 2.4 s |
| Another node | 3.1 s and 2.3 s | 9.4 s, 3.1 s, 2.7 s, and under 2 s |

- In the second row, the chain never heard of a fence without the fix, and went on serving. With the fix it heard in all four runs. So in that case the fix can bring a short stop that would have come later, if at all.
- In one of the six runs with the fix, the map began to change again 37 s after the cuts, and writes stopped for 6.6 s. Starved nodes may explain that. The same chain was steady when it was staged again.
- **Failover.** A node of seven was killed 12 times, at the same moments in both programs. Its groups served again within 0.52 s with the fix, and 0.57 s without. The map changed after 2.2 to 2.6 s, and 2.3 to 2.4 s. Two of four earlier kills, which were not paired, took over 5 s with the fix. The slowest without it took 2.9 s.
- **Needless fences.** On 21 nodes, a node was stopped just as it was cut off from its peers, 12 times. No other node said that it was fenced, and the map changed at most once each time. One link that flapped changed nothing.
- **Notes.** No storm was seen. With three members of the metadata group dead, 20 nodes sent 1,280 to 1,370 packets a second to peer ports, against 1,040 to 1,180 without the fix. A calm cluster sent about 1,200.

The race itself was not shown on real nodes without the fix. Chains with dead ends, larger clusters and mixed releases were not run.
