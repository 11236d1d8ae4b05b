# 41. A failed link between zones had running nodes fenced, and stopped groups

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

Two of three zones lost each other, and 39 of 480 groups stopped, though each had two connected majorities. Likewise a node that could reach only one neighbour stayed fenced when their groups' third member died.

## Cause

A node was fenced on the word of most of its neighbours, whether or not a group needed it, and its request to be let in was refused for the same reason.

The simulator's larger clusters then found a second cause. Members that had lost their leader did not campaign while a laggard between them still saw it, even though that laggard was asking for votes itself.

## Fix

A node is *needed* if it has a link to a neighbour that cannot count on some third node which both have groups with: one that it misses, or that is down, fenced, or waiting for an answer.
A needed node is neither fenced nor given up on, though it is given nothing new. If it is fenced already, the placement driver lifts the fence on the word of a neighbour that hears it.
That is an ordinary edit, so marks and the recovery rule are as they were. No node ignores a fence.

A member that has refused a laggard its vote now campaigns, whoever still sees the old leader.

## Test

`every_group_serves_while_two_zones_have_lost_each_other`, `a_fence_is_lifted_for_the_groups_that_have_no_other_majority` and
`members_that_are_cut_off_from_their_leader_campaign_once_the_laggard_between_them_has` fail without the fix.
The simulator no longer excuses every fence during a partial cut, and 300 of its seeds have 8 to 16 nodes, with zones that lose each other.
Both stagings with real processes held in three runs of three. In one of three earlier runs on 27 nodes every group served, but the moves to the new nodes had not ended 90 s after the link returned, on a crowded machine.

## Cost

- **Availability.** A needed node is not repaired, and a neighbour that restarts while cut off from it has no mark, and waits. Need is judged by nodes and not by groups, so it errs towards needing.
  A fence still stands if neither the node nor any neighbour that hears it can reach the metadata group's leader.
- **Protocol.** One new request to the metadata group, sent once a second by a node that hears a fenced disk or waits for an absent one.

## Review

A second reader reran both stagings, which held, and tried 200 random partial cuts, most with a death, in the simulator, and fresh seeds. Three things broke, and are fixed:

- **The metadata group elected for ever.** Its leader kept handing over to the preferred member, which reached it but no majority. Nothing was fenced meanwhile.
  A leader now hands over by choice only to a member that sees a quorum. `the_metadata_group_is_not_handed_to_a_member_that_reaches_no_majority` fails without that.
- **A leader counted on a member that was silent** after a restart, and kept the member between the two sides loyal, so the connected majority could elect nobody (seed 500700067).
  A leader now resigns once such a member, which its quorum needs, has not answered for 4 s. `a_leader_whose_majority_needs_a_silent_member_makes_way` fails without that.
- **A dead node counted as needed** for as long as a neighbour restarted more often than every 2 s, and so never reported it, while a third node was away. A neighbour that awaits a disk's answer no longer counts as its link.
  `a_node_that_keeps_restarting_does_not_hold_up_a_dead_neighbours_fence` fails without that. The cost: a needed node may be fenced for a moment if its only link restarts.

No fence was raised and lifted in turn while `--repair-after` had not passed. But in 5 of the 100 runs in which it had, the map never came to rest. In the one that was traced, a node that most others could not reach was given up on,
was let in again, and was given groups anew. All five do the same when no node is ever counted as needed, so this fix is not the cause. That is not mended. The timeout of `cluster wait` on 27 nodes did not recur in five runs, and its cause is still unknown.
