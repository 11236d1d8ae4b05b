# 508. In a ring, a read of many accounts might never end

**Status:** fixed. The tests are `in_a_ring_a_step_reaches_any_leader_before_it_is_late`, `a_read_waits_for_a_late_group_whose_members_only_other_nodes_hear` and `all_accounts_are_read_again_and_again_in_a_ring`.

**Found by:** running `all_but_repair_works_while_each_node_reaches_only_two_others` many times at once, at a load of 100 to 240 on 32 cores.

## How it showed

Five nodes each reach two others, and all read the same twelve accounts in one transaction. Some node's read got no result in 55 s of retries.
A release build failed 1 of 18 runs, and quick builds 19 of 60. Once a statement got no result. That was not traced, and statements take no steps to other nodes.

## Cause

A trace of the steps showed it. The first guess, that nodes were suspected again and again, was wrong.

A step chose between two relays by its tag, though only one reached the leader. The other looked for 500 ms before it said so.
By then the group was late. Its other two members were unheard, so the reader took it to have stopped, and answered `BUSY` about 90 ms before the second relay's result came.
Each retry used twelve more tags, so it chose the same relay.

## Fix

Heartbeats already say whom each neighbour hears. A step for an unheard leader goes first to the nodes that hear it. A relay that is told of such a leader hands the hint back at once.
A member that some neighbour hears no longer counts towards a group's having stopped.

Without the fix the first two tests fail. The third failed 1 of 4 runs, and took 180 to 230 s in the others. With it, that takes 23 s.

## Cost

Nothing new is sent, and a step whose leader is heard does no more work.
If a group has stopped although most of its members are heard by someone, a transaction may get its `BUSY` just before its deadline, and not after 500 ms.
A step still passes at most one relay.
