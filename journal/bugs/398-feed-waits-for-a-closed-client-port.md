# 398. The feed waited for a leader whose client port no node could reach

**Status:** fixed. The test is `the_feed_gets_past_a_leader_whose_client_port_only_clients_reach`.

**Found by:** a reading of the fix of bug 326.

## How it showed

Every group took writes, and the watermark of a stream on any other node stood still.

## Cause

Polls went only to client ports. A leader hands over when requests cannot be forwarded to it, but polls made no such complaint, and a leader that clients still reach ignores it.

## Fix

From cluster version 10, a poll that finds no route goes to the peer port (`node/src/feed/peer_port.rs`).

## Cost

The peer port has a new kind of stream, at most four from each node. Every 5 s one poll waits about 0.5 s while the client port is tried again.
At version 9 the feed still waits for such a leader, unless a forwarded request makes that hand over. So it does at any version if the peer link to that leader is cut as well.
