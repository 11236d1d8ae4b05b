# 427. A consumer whose node had a stale map stalled silently

**Status:** fixed. The tests are `a_node_whose_map_lacks_a_leader_ends_its_streams` and `a_stale_map_ends_a_stream_only_if_that_is_held_up`.

**Found by:** an independent test of the clients, on 1925a8c0.

## How it showed

The consumer's node lost its peer port, and then a node was added. For 100 s no change of the new node's groups came, with no error and no failover.

## Cause

The stream could not ask a node that its map lacked. The fix of [326](326-feed-stops-at-a-cut-link.md) ended a stream only if most nodes were silent, and the old ones still answered.

## Fix

A stream has two things from its node: the map, and a way to the holders. If its watermark stands still while either is worse than another node's, it ends as
`UNAVAILABLE` (`feed/src/stream/headway.rs`). Each answer now carries the version of its node's map. So it does not matter why a map is stale, or what it lacks.

Two simpler rules were weighed, and not built:

| Rule | Why not |
|---|---|
| End any stream whose watermark stands still | While one group is down that is every stream. Each new one would repeat the sound groups' changes, and the consumer would then fail. |
| End it unless the metadata group confirms the map | The same, whenever the metadata group is down too. |

## Cost

A consumer on such a node waits about ten seconds before it moves. `FeedMessage` has a new field, at either cluster version. A node of 0.3.0 ignores it and
sends none, so at least one node that answers must run this release.
