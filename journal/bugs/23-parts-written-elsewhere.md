# 23. A backup was complete though a node's mount had gone

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

The share was unmounted on one node during a backup. The command reported success, and `--verify` found parts missing.

## Cause

The node made the backup's folders anew under the bare mount point, and the command never looked for the parts that it reported.

## Fix

A node makes only the folder `parts`. The command looks for each part that a node reports, and if it is not there, that node's share is relayed.
It looks for all of them again before it writes the manifest, including those of slices that an earlier command finished, and reads back the manifest and the plan afterwards.

## Test

These fail at 7c70588: `the_share_of_a_node_whose_parts_do_not_reach_the_location_is_relayed`, `a_backup_is_not_resumed_to_its_end_if_a_finished_slice_has_lost_a_part`.

## Cost

Two more look-ups for each new part.

## Review

The command's own mount was covered by an empty one at its plan, at its first index and at its manifest. It failed each time, and reported no backup that was not there. It held.
