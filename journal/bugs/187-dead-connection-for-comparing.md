# 187. After a cut, comparisons waited on a dead connection, though its node was heard

**Status:** fixed.

**Found by** a tester of the core, on real processes.

## How it showed

A node keeps its connections for comparing copies. When their packets were dropped for good, as by a firewall that has lost its state, a move that takes 1 s had not ended after 240 s. The tester saw about 15 minutes.
After a cut of the client ports for 120 s, a move waited 94 s more. No answer was wrong.

## Cause

A reading may take hours, so a call was awaited for as long as its node was heard. But that is heard on the peer link, which is another connection. TCP sends no probes while data is unacknowledged,
and resends ever more seldom, for about 15 minutes. A description did time out after 5 s, but left the dead connection in the cache.

## Fix

- These connections are pinged while a call is open, and end once a ping has gone unanswered for 10 s (`scrub/peers.rs`).
- A description that times out drops its connection. If that was an old one, it is asked for again on a new one, since much is decided without a copy that is not described.
- The command line's long calls had the same gap. On Linux, data that is not acknowledged now ends any connection of the Rust client after 150 s, as silence does (`proto/dial`).

## Test

`a_move_ends_though_a_firewall_has_forgotten_the_connections_between_nodes` and `data_that_is_never_acknowledged_ends_a_probed_connection_as_silence_does`.
Each fails without the fix. On real processes the first case now takes 6 s, and in the second the move ends 1.4 s after the cut does.

## Cost

One ping every 2.5 s while a reading is awaited. A reading is begun again if its node's client port stands still for 10 s. A node that is heard but does not answer holds a description up for 10 s, where it was 5 s.
No format changed.

## Review

A tester who did not write the fix tried only the Rust client's part. All nodes were paused for 165 s, which is past the new limit, under writes of 60 kB. The client was served again 0.5 s after they resumed, no write ran twice,
and none that was reported as not run had run. A long call of the command line whose data goes unacknowledged was not tried.

A tester tried the scrubber's part on four real nodes, under a checked load. Seven times, every connection from a node to a client port lost its packets for good, 13 to 22 of them at once.
Moves then took 2 to 7 s. A copy that was damaged at that moment was replaced in 19 to 32 s, three times of three. A pause of 13 s had no copy condemned, and none of 10,024 writes was lost.
On 670c927 the new copy of the first move had not been compared 70 s later.
