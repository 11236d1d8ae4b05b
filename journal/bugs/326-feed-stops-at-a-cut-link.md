# 326. One cut link stopped the feed

**Status:** fixed. The tests are `a_stream_gets_round_cut_links` and `a_node_that_is_cut_off_ends_its_streams`.

**Found by:** independent tests of transactions, of the operator's tools and of the clients.

## How it showed

Every group took payments, but a consumer at either end of a cut link got only empty batches for 65 s. So did one whose node was cut off from all others.

## Cause

A stream asked each node directly, and its heartbeats went on whatever it heard. The clients left a node only for silence.

## Fix

A question for a node that is out of reach goes through one or two others (since replaced: see [145](../145-one-way-between-nodes.md)). A stream that most of its nodes do not answer ends as `UNAVAILABLE`, after about 4 s without progress.
The clients try the node that they left last, and their search goes on until the watermark rises. So they report it when no node gets on.

## Cost

A question for a silent node fails after three probes, about 0.75 s, where it took one. While most nodes are dead, a consumer gets the sound groups' changes again with each new stream.
`FeedMessage` has a new field, at either cluster version. A node of 0.3.0 refuses to relay, and the next is tried.

A leader whose client port *no* node reaches is [bug 398](398-feed-waits-for-a-closed-client-port.md).
