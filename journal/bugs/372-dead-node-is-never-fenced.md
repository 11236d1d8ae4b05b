# 372. A dead node is not fenced while its seat in the metadata group cannot be refilled

**Status:** fixed. The tests are `a_dead_node_is_fenced_though_the_heir_to_its_seat_is_cut_off_from_the_leader`, `a_dead_node_is_fenced_though_the_heir_to_its_seat_has_a_stalled_store` and `a_seat_goes_to_another_node_if_its_heir_gets_no_copy_for_no_known_reason`.

**Found by:** an independent test of replication and disks, on b7620627.

## How it showed

Of four nodes, link 1-4 is cut and node 3 dies. A restart of node 2, 20 s later, stops six groups that served. The same happens on seven nodes with no cut, if node 6's store has stalled and node 5 dies. The expected failure stages only the first.

## Cause

A fence waits until the metadata group has dropped the disk (`placement/disks.rs`). In the first case node 4 counts as down, as in bug 327. In the second the seat goes to the stalled node, as in bug 375.

## Fix

The fix for bug 327 ends the first case. While a fence or a retirement waits, a node that is unwilling to lead is passed over for the seat, and so is a newcomer that has not got there in 10 s.
If only such a node is left, it is made a voter after 2 s without its copy, as a newcomer that waits for a disk already was. The model has that step (`promotes_empty`), and the rule for fences is unchanged.

## Cost

The metadata group may have three members where it had five, until a fifth node can take a copy. A voter without a copy counts for nothing, so if one of the other two then dies, no fence can be lifted until it is back or the store recovers.
