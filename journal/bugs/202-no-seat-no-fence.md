# 202. A dead node was never fenced if the only spare node was drained or full

**Status:** fixed.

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

**The rule that a drained or full node is given no new replica now has an exception,** which [the manual](../../docs/operations.md#draining) names: this one seat. It gets no data group.
It keeps the seat when the missing node returns, as a drained member always has. [One test is looser](../checks/changed-tests.md#with-bug-202) for it.
