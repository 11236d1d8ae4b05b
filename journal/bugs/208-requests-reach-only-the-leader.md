# 208. One cut link, to the metadata group's leader, kept a restarted node's groups stopped

**Status:** fixed.

**Found by:** a tester of the core, on real processes.

## How it showed

Of six nodes, X had been dead for 12 s, and was fenced and marked. The link between Y and the metadata group's leader was cut, and Y was restarted.
The seven groups of X and Y that the leader had no part in took no write in 33 s. They served 2 s after the link returned.

## Cause

A mark counts only once the metadata group has confirmed the map, and Y could ask only the leader itself. [Bug 197](197-reports-reach-only-the-leader.md) had relayed two kinds of report, and no answers.
Joins, the ends of moves and operators' commands waited in the same way.

## Fix

A request that meets 500 ms of silence is also sent on up to four walks (`coordinator/metadata/detours.rs`). Each node passes it to the leader if it knows one, and otherwise to a member or a neighbour that it has not passed.
The verdict returns by the same nodes. Later requests take that detour too, until a verdict comes directly.
An operator's command [takes none](223-refused-command-runs-later.md), so it must be given at a node that reaches the leader.

What is relayed is the whole note, with its author's cluster, disk and roll of boots (`coordinator/coordinator/relays.rs`). The last node reads it with the code that reads any other, and notes could always be late or repeated.
So the leader still stores the asker's boot before it answers, a destroyed disk is still turned away, and a verdict still counts only for the boot that asked. The nodes in between decide nothing.

## Test

In `sim/staged/detours.rs`, these fail when no walk is begun:

- `a_node_that_is_cut_off_from_the_metadata_leader_serves_after_a_restart_beside_a_dead_one`
- `a_fenced_node_joins_again_though_it_is_cut_off_from_the_metadata_leader`
- `a_move_is_ended_by_a_node_that_is_cut_off_from_the_metadata_leader`

`a_relayed_confirmation_counts_for_no_other_boot_and_no_clone` holds verdicts back, and gives them to a later boot, or to the original of the clone that asked.
The tester's staging held in one run, with the seven groups serving after 1.6 s. So did 23,000 seeds of the simulator.

## Cost

One more note in protocol 7. A node of protocol 6 ignores it, so a detour needs the new version at every node on it.
A node whose requests meet silence begins at most ten walks a second, of at most eight notes each, also when there is no leader to find. [They have since become longer](197-reports-reach-only-the-leader.md#longer-chains), and [more](262-long-ways-take-minutes.md#cost). On a detour, each request and verdict is sent twice.
A fenced node that is cut off from the leader, but that most neighbours hear, is now let in even if no group needs it.

## Review

A tester who did not write the fix read it, and saw no way for an old, empty or destroyed disk, a clone or another cluster to get an answer that it would not get directly. Destroyed disks that still run, and other clusters, were not staged.
On real processes under a recorded load, four runs on 5 to 7 nodes restarted, rolled back, emptied and cloned a node that was cut off from the leader, among other cuts. No read or write was wrong, and none was lost.
Three runs with random cuts that had failed before held, one on 5 nodes and two on 21. No group with two connected members stopped in their 111 sets of cuts.

The review found one fault in the fix as first made: **an operator's command that was refused could take effect later.** The map remembers only the ids of accepted commands, and the first verdict now leaves other copies under way.
A node was cut off from the leader, and a move from D to A was refused there, since the group was not on D. A move from A to D was then acknowledged. When the link returned, the first request arrived, and the group went back to A.
That showed 4 times of 4, and as often with the copy held by a paused node. Before the fix the same call timed out, which leaves its outcome open.
That is [bug 223](223-refused-command-runs-later.md).
