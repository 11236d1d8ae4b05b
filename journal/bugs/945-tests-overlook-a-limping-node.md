# 945. Tests that demand no handover overlooked a node that began to limp

**Status:** fixed. The fault was the tests'.

**Found by:** [the planted bugs](../checks/planted-bugs.md) `limp-for-own-stalls` and `limp-for-distance`, which passed the tests that had caught them in 0.3.1.

## Cause

`demand_no_handover` compared the count of handovers. A limping node now abdicates, and its groups hold elections, which that count leaves out.
So a node could wrongly give up all its leaderships, and the test passed unless it also took them back in time.

## Fix

It also demands that no node begins to limp. All tests that use it pass, so the gap had hidden no bug in them.

A first attempt demanded that there is no election. That was wrong: two tests begin the demand just as a node has rightly abdicated, and counted four elections.

## Test

`nodes_that_stall_together_do_not_put_out_the_one_that_runs` and `a_distant_zone_causes_no_handover_even_if_it_is_one_node` each fail with their planted bug.
