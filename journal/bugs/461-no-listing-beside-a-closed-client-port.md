# 461. Listings failed while no node reached one node's client port

**Status:** fixed. The tests are `listings_get_past_a_leader_whose_client_port_only_clients_reach` and `python_lists_the_accounts_of_every_group_beside_such_a_leader`.

**Found by:** an independent test of the fixes, before they were released. It is in 0.3.0 too.

## How it showed

Clients reached the port, and every write succeeded. Python's `accounts()` ended `NotRun` 12 times of 12, and `quillmark accounts` took 15 s.

## Cause

A listing needs each group's leader twice: for its barrier, and to confirm that a copy's replica is still a member. Both went only to client ports, and a leader that clients reach does not hand over.

## Fix

The feed's [way by the peer port](398-feed-waits-for-a-closed-client-port.md) carries `ReadMembership` too (`node/src/peer_port.rs`). Its answer has the version and time of its read, so it also serves as a barrier when the usual one is slow.

## Cost

It takes effect at cluster version 10. A listing still waits 2 s for that node's own copies, once in 10 s, before it takes others.
