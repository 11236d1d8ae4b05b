# 202. A dead node was never fenced if the only spare node was drained or full

**Status:** fixed, at the price of [bug 211](211-drained-node-takes-a-seat.md), which is open.

**Found by:** a tester of the core.

## How it showed

Nodes 1, 2 and 3 kept the map, and node 4 was drained, or its disk was full. Node 1 was killed, and 15 s later node 2 was restarted. Half of the groups and the metadata group then waited for node 1, though
[the guarantees](../../docs/guarantees.md#the-waits) say that they do not in a cluster of four. Nothing was lost.

## Cause

A disk is fenced only once the metadata group has moved off it, and that group moved only to nodes that may be given replicas. With fewer than three of those it stayed as it was. No fence means no mark.

## Fix

While the metadata group lists a suspect disk and has fewer than three candidates, a drained node that is up makes up the number, or else a full one. A full disk already took that group's snapshots and writes.

Fencing a member would have left the group unable to lift that fence after one more failure. Shrinking it to two would have made it need both.

## Test

`a_dead_node_is_fenced_though_the_only_spare_one_is_drained`, in the simulator, and `a_drained_or_else_a_full_node_takes_a_seat_that_no_other_can` fail without the fix.
The tester's script passes with real nodes: drained with a kill, drained with a clean stop, and full. The simulator's random runs now demand a mark beside drained nodes too. 20,000 seeds pass, and 2,000 of those that need `recover`.

## Cost

**It breaks the promise that a drained or full node is given no new replica,** for this one seat. That is [bug 211](211-drained-node-takes-a-seat.md). It gets no data group.
It keeps the seat when the missing node returns, as a drained member always has. [One test is looser](../checks/changed-tests.md#with-bug-202) for it.

## Review

A tester found no small, safe way to keep both promises. On four real nodes under load, with node 1 killed and node 4 in its seat, no write was lost and no answer was wrong, in one run of each:

- Nodes 2 and 3 were killed and started in turn, twice each. Every group served each time, and the drained node was not seen to lead the metadata group.
- The drained node was stopped, or killed as it got the seat. The groups on nodes 2 and 3 went on, and node 1 took the seat back when it returned.
  Node 1 had been down when node 4 left, so its groups with node 4 [waited](../../docs/guarantees.md#the-waits) until that was back.
- `retire 4` was refused while node 1 was away. Afterwards it ended, and node 1 had the seat.
- With 8 MiB free, a full node took the seat and stayed up. A restart of node 2, and later the death of node 3, stopped none of the groups that were not on node 4.
- With no byte free, node 4 exited at its next flush, as it does without the fix, and the seats stayed as they were. The groups that were not on it served. All did once it had room again.
