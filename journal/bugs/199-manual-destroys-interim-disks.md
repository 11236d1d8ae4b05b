# 199. The manual's steps after failed mounts destroyed the only disks that held acknowledged writes

**Status:** fixed, with [bug 178](178-advice-goes-round.md).

**Found by:** a tester of the operator's tools.

## How it showed

Two real nodes of three had been rebuilt on interim disks, and acknowledged 20 writes while the third was down. The manual had both old disks put back, and then both interim ones declared destroyed.
`status` offered those commands, and then asked for `recover`. All 20 writes were gone, though no disk had failed.

## Cause

The manual took counts that could not fall for counts that had stopped falling, and had awaited disks destroyed before it had them put in again. `cluster destroyed` did not ask what a disk might hold.

## Fix

That of bug 178: both nodes are told to stay on their interim disks, no command is offered that destroys those, and a node that has gone back to its old disk refuses one.
[The manual](../../docs/operating/recover.md#failed-mounts) now also has every node started first, since one that is stopped gives no advice, and has its steps taken even if the old disks are already back.

## Test

`a_write_that_only_two_interim_disks_hold_outlasts_the_return_of_both_old_ones` stages that case on real nodes. Without the fix it fails, as the first disk is destroyed.
The tester's script, which follows the old steps, now stops at the refusal.

Another script followed the new steps, with 30 writes on the interim disks alone. The third node was down until no step was left, or back early, or lost for good. The interim nodes were running, or stopped, or already on their old disks.
With the third node down, three runs met [bug 203](203-advice-goes-round-with-a-node-down.md), and one of those did not end in its time. With that fixed, eight runs of eight ended with every write.

## Cost

None beyond that of bug 178. An operator who stops both nodes and names their interim disks can still destroy them, as one must be able to if they are lost.
