# 207. A group's last witness was deleted if its node restarted while it was being retired

**Status:** fixed.

**Found by** a tester of [bug 194's fix](194-move-deletes-the-last-witness.md), on real processes.

## How it showed

The full node of bug 194 was retired. The group's move waited, and its copy was found to differ from the other two. The node was then stopped for 12 s. The move went on, that copy was deleted, and `status` called the cluster healthy.
Only an older copy, which another node had shelved, still had the right value.

## Cause

A move waited for no absent copy on a node that was being retired, however briefly it had been away.

## Fix

It waits for a last witness until that node is given up on, or its disk is replaced or declared destroyed (`scrub/spread.rs`).

## Test

`a_last_witness_is_awaited_though_its_node_restarts_while_it_is_being_retired`. It fails without the fix. On real processes the copy now stays.

## Cost

If a dead node is retired, the groups whose other copies all bear one caveat wait for `--repair-after`, as a repair would, or for `cluster destroyed`. They count among the moves under way, so others may wait behind them.
On four real nodes 10 groups of 60 waited, and each of the two ended that. No format changed.

## Review

On four real nodes, the differing witness stayed through its retirement when all nodes were killed, and when it was paused for 24 s while the leader restarted.
The retirement of a dead witness ended when it came back with a sound copy, when it came back with an empty disk, and by `--repair-after` though all other nodes had restarted meanwhile.
