# 368. `status` suggested a `destroyed` that would cost a group its majority

**Status:** fixed. The test is `destroying_a_disk_is_suggested_only_if_its_groups_keep_a_majority`.

**Found by:** an independent test of the operator's tools.

## How it showed

After a power cut of nine nodes, two that shared a group stayed down. `status` printed the command for both.

## Cause

A node took every node that is not its peer for running, unless the map said otherwise. The map could not, since the metadata group waited too.

## Fix

Advice that rests on such nodes names their disks, and comes with a second text that does not. The survey, which has asked every node, shows the first only if all those disks have answered. The advice on a provisional disk had the same fault.

## Cost

A census works out such advice twice. The command of 0.3.0 does not show it, and nodes of 0.3.0 still give the old advice.
