# 291. A retired node kept its open streams, and an expired one was still called

**Status:** fixed. The tests are `a_retired_nodes_open_streams_end`, `a_retired_node_cannot_edit_the_map`, `a_retired_node_keeps_its_link_and_loses_its_streams` and `a_call_ends_when_the_certificate_of_the_node_that_answers_runs_out`.

**Found by:** an independent test of guards and bad input.

## How it showed

After `cluster retire`, that node's certificate still wrote on an open `Pipeline`, followed the feed, and got the status page. A minute after a node's certificate had expired, the others still took its answers.

## Cause

Retirement was looked at only as a gRPC call began. Nothing watched a connection that a node had made to a client port.

## Fix

Retirement is a part of the one rule of bug 290. A connection to a client port fails its reads once the answering node's certificate breaks that rule. That covers the commands and the Rust client too.

On the peer port a retired node loses its step links, its snapshots and its right to edit the map, but keeps its links: see [138](../138-who-may-call.md).

## Cost

A write that a node is forwarding at the moment of its retirement may get `OUTCOME_UNKNOWN`. Each read of such a connection polls one more future.
