# 14. A restart during or just after a repair put the damaged copy back in service

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

A node was killed just after its copy had been replaced. It came back with the damaged copy, and the cluster was called healthy.

## Cause

In a quiet group the repairing snapshot has the damaged copy's own index. The log's record of it was pruned by index alone, so the old copy passed for the new. And a verdict was kept only in memory.

## Fix

At an equal index a logged snapshot is done with only once its own copy is current (`Applied::is_taken_up_by`), in checkpoints and at start-up alike.
A verdict is a record in the state store that names the copy. `Admin.Condemn` returns only once that is flushed, and the scrubber repeats the call until then, for up to ten minutes.
A replica that still waits after a restart no longer drops a verdict. A failed read alone is not stored: it is noticed again, and storing it could make a passing fault of all three disks permanent.

## Test

`a_restart_keeps_a_repair_at_the_index_of_the_copy_that_it_replaces`, `a_restart_just_after_a_repair_keeps_the_new_copy`, `a_verdict_outlives_a_restart_but_not_its_copy`,
`a_restart_does_not_lift_a_stored_verdict`, `a_condemned_copy_is_replaced_though_its_node_is_killed_at_once`. The simulator's verdicts are now stored too.

## Cost

A new kind of record in the state store, with a sample. Each verdict forces a flush. A restart no longer lifts a verdict, so `keep-copy --reinstate` was added for a group that has no other copy left.

## Review

**The fix had made a new bug.** The earlier release, restarted just after a repair, deleted the new copy but left its record in the log. This one then installed that copy, which was **empty**, and served it.
It showed on a directory that the earlier release had made. A store now records the first boot of this release. A repair at an equal index that the earlier one has started on is dropped, and the damaged copy is condemned.
`a_repair_that_an_earlier_release_passed_over_is_not_installed_but_made_again` fails without that. On real directories, with no restart by the earlier release, a short one and a long one, all three copies now end equal.
The cost is one new record, with a sample.

Nodes were also killed before their verdicts had been flushed: see [bug 17](17-keep-copy.md). A survivor that is condemned is revived by `recover`, and its group is then reported as unable to serve.
`keep-copy --reinstate` and a restart bring it back, which is now tested: `a_condemned_copy_that_is_its_groups_last_serves_again_once_it_is_reinstated`. Neither `recover` nor `status` names that remedy.
