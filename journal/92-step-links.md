# Step links

**Status:** in use.

## The problem

A [transaction's](79-transactions.md) steps go to the leaders of any groups, and a node has links only to its neighbours. No client may ever send a step, or take the places and credits that steps need.
Nodes that make no payments should not talk.

## The options

Only the last was built at first, so the others have no numbers. The second is now its fallback ([bug 437](bugs/437-blocked-peer-port-stopped-payments.md)).

| Way | For | Against |
|---|---|---|
| The Rust client, to the client port | Routing and retries exist | Without TLS nothing tells a node from a client. Steps would need exemptions from places, credits, windows and deadlines, and routing by group. Two more threads each way. |
| Notes on the main links | No new connection | The poller would carry a hot account's steps, and a reset of such a link bears on liveness |
| **A connection of its own to the peer port** | The role, TLS and checksums are the transport's. The manager's thread reads and writes it. | Routing is written again: 230 lines, free of I/O |

The client port so denies kind 15 to everyone. No gate by cluster version is needed, since no node runs below the version that has transactions.

## Routing

- A step goes to the likeliest leader in the node's own view, and follows hints. The fourth copy waits 10 ms, and later ones up to 80.
- **It is not sent again while its node answers anything at all.** The link is reliable, so a copy could only add to an overload. After 150 ms of silence the next holder gets one.
- A hint that names a node which is out of reach makes another holder relay the step. Otherwise two leaders without a link could share no payment, though both groups serve.
- A link is dialed for its first step, at most every 50 ms, and ends after 15 s without one. A node keeps one from each other node.

The simulator keeps its own client, which loses, repeats and delays steps far more than this one can. So this routing is tested only in its crate, and on real nodes that are killed, paused and cut off.

## Limits

- Payments between random accounts do connect every node to every other, twice. That was not run beyond five nodes.
- Steps pass no gateway, so an account that is hot only by its legs is not among the hot spots of `status`. It is paced like any other.
