# 158. A node that changed its address before it had joined was not reached

**Status:** fixed.

**Found by** the simulator, and confirmed on real processes by the tester of bugs 127 to 130.

## How it showed

Node 4 was listed at one address, and then started at another, with its own file corrected.

- If the other nodes had read the longer file, it never joined, and nothing said why.
- If they had not, it joined and took its share. When they were restarted with that file, they lost it, and waited for it: 9 of 12 groups did not serve.

With the right address in every file, neither happened. No data was lost.

## Cause

A file outranks the map for a node that has never moved, so that a link can go through a proxy. The map knew only of moves that came after a node had joined.

## Fix

The reservation of an id now holds a hash of both addresses. A node that asks from another peer address than was reserved is answered there, and one that joins at any other address is recorded as having moved.

A node that was listed by hand, or with `--id` while the cluster did not answer, has no reservation, and nor have the nodes that found a cluster. No record tells its old address from a proxy, so each node finds out by dialing
(`joining/stale.rs`). It passes its file's entry by, for the address that the map or the node itself gives, if any of these holds:

- Nothing takes the connection.
- What takes it hangs up, for three seconds in which one boot of the node itself is heard. A proxy hangs up too, but only while its node is down.
- Another cluster answers there, or the map has another running node there.

If nothing answers at the other address either, the two take turns. A node's client address comes from the map whenever its peer address does.

## Test

`a_node_that_moves_before_it_has_joined_is_reached_by_those_whose_files_list_it`, on real processes, and `a_node_that_joins_at_other_addresses_than_were_reserved_has_moved`.
The first fails without the fix. Both cases above passed three times with it.
`so_is_one_that_was_listed_by_hand` and `a_cluster_is_founded_though_the_other_files_have_a_founders_old_address` run on real processes, and fail without the second part.

## Cost

`Reservation` in `admin.proto` has a new field. Nothing changed on the disk or between nodes. A reservation tells client addresses apart by 32 bits, where it had 48, and peer addresses by 16.
One that an earlier version made still holds, and its node counts as having moved, so a proxy that a file names for it is passed by.

A stale entry costs a second or a few after each start. A proxy that stops listening is passed by, for as long as the node's own address works. A file can no longer name a proxy for a node's client port alone.
Something at the old address that takes connections and then keeps silent is still obeyed, since that is just what a proxy does when its link is cut.

## Review

Before the second part of the fix, what was left was confirmed on real nodes. Node 4 was listed by hand and joined at other addresses, and once the others had restarted with the first file, 9 of 12 groups did not serve.
With every file corrected, as the manual says, all served. A founding node that had moved kept `init` waiting, and `status` named it. A node reads its file only as it starts, so the manual now also says to restart.
The fix for reserved ids was read, and not attacked.

A later tester ran every link through a proxy, and found a fault in the second part. Two restarts of a node within 3 s made its peers pass its sound proxy by for good, since each start and each end explained a hang-up.
A cut that a test then made in that proxy would have done nothing. Hang-ups now count only within one boot of the node. `nor_is_it_passed_by_for_a_node_that_keeps_restarting` guards that, and on real nodes up to five quick restarts then left every link on its proxy.
Where the nodes' own addresses were firewalled, and the proxies stopped listening for 3 s, all links went back to the proxies.
