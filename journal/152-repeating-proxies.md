# Knowing whether a proxy may have repeated a call

**Status:** in use. A client marks its HTTP/2 settings, and a node that does not find the mark says so with each refusal.

## The problem

A proxy that speaks HTTP/2 may pass a write on, lose the answer, and repeat the call at another node. The client sees only that node's refusal, and said "not run" of a write that had run ([bug 435](bugs/435-a-proxy-that-repeats-calls.md)).
A fix may add no round trip to a quiet write, and must work beside the nodes and programs of 0.3.0.

## Options

Only the last was built. The others were judged by argument.

| Option | Verdict |
|---|---|
| Never say "not run" of a write that was sent | Sound, but it takes `Busy` and `NotRun` from every user. |
| Confirm a refusal by asking the group about the id | The group is down or overloaded in just these cases. |
| The node sends its headers before it runs the write | They may be lost with the node. |
| Send the write only after the node's headers, on a stream | Sound, and it is what `Pipeline` does. For `Execute` it takes a new method, a round trip or a lasting stream in each client, and a second way for nodes of 0.3.0. |
| The call names the process and connection that may run it | Every other node must then refuse it. Behind a balancer that spreads calls, most quiet writes would be refused first. |
| Trust a refusal only over TLS to a node's certificate | A plain port has none, and a proxy that ends TLS must hold a node's certificate. |
| The node echoes the socket's addresses | gRPC does not show Python its own port. Behind NAT, a Kubernetes service or `ssh -L` every refusal would be in doubt, though none of those can repeat a call. |
| **A mark in the client's SETTINGS frame** | Settings belong to one hop. Whatever can repeat a call ends HTTP/2 and sends its own. Whatever only passes bytes keeps them. |

## The choice

A client gives one setting the value 71011. Rust, Go and Python use the limit on headers. grpc-js can set only its window, so a node takes the value in any setting.

On a connection without the mark, a refusal of `Execute` has `indirect` set. The client then counts that copy as lost, and goes on under the same id, so any answer still settles the call.
The node decides which refusals need it (`gateway/connection/directness.rs`). Those that every copy would get do not, so bad input is still `Invalid` behind a proxy. Each client has one option and one condition.

It is the node that speaks, and only of doubt. So a quiet write carries no further byte, and a proxy that drops the request's headers changes nothing. Had the node vouched for direct connections instead, new clients would lose `NotRun` with nodes of 0.3.0.

A node that forwards is a client too, and does the same.

## What is left

- Both the client and the node that refuses must be of this release.
- Behind any proxy that ends HTTP/2, a write that is refused until its deadline ends as unknown, even if that proxy never repeats. Nor can it take a fresh id after the clocks have run ahead, so later writes ask for theirs first ([bug 502](bugs/502-no-fresh-id-behind-a-proxy.md)).
- A proxy that copied its client's settings, or passed on one of the two trailers and not the other, would defeat it. None is known.
- A write without an id could still run twice, until [the mark became the condition for taking one](170-writes-without-an-id.md).

**A wrong guess.** Entry 107 says that the Rust client waits for a stream's headers before it sends. It did not, so a proxy could repeat its first requests too.
