# 402. A node that reached no current copy of some group listed no accounts

**Status:** fixed. The test is `all_but_repair_works_beside_two_cut_links`.

**Found by:** the test that crosses every operation with every lasting fault.

## How it showed

With the links from node 1 to nodes 2 and 3 cut, `Accounts.List` failed for 55 s at one node or more, though writes, payments and statements worked at all five.

## Cause

Node 1's own copy of a group on those three is cut off from its leader, and `ReadGroups` was not relayed to the other two.
The group's barrier had no way either: a client asks other nodes to relay only if it reaches no holder, or one names the leader. Exports and backups read in the same way.

## Fix

A reader whose call has no answer after 500 ms, or no connection, also tries by way of some node that answers (`backup/src/detours.rs`).
A barrier goes by plain `Execute`, which finds its route as in bug 403. A copy comes by `Archive.RelayGroups`, along the route that the node's other calls take.

At first a page in a ring took over 14 s, mainly because a relay did not pass the holder's id on to the next. Retries hid that from the table.
A reader also remembers a failed copy for all groups on the same nodes, and repeats a barrier only once each copy has had its turn.

Passing the whole page to another node would not do: in a ring, every node can lack some group.
It is a new method and not a field, since 0.3.0 would ignore a field and send its own copy as another's.

## Cost

A read or a copy that takes over 500 ms to begin may be asked for twice. For 10 s after a detour has won, that is 20 ms.
A relayed copy takes a place for reads and a connection at each relay. Nodes of 0.3.0 can send such a copy, but not relay it.
Relaying needs the admin role, since the holder takes the read for a node's. So under TLS a command with only the client role must still reach a current copy itself. Listings are made by nodes, and work for every role.
