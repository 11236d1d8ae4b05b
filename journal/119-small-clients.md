# Small clients for TypeScript and Go, and one test for all four

**Status:** in use.

A plain gRPC caller had to get ids, deadlines and doubt right by itself. In Node its `"shop"` was read as base64, and so named another account.

## What they do

They call `Execute` on the addresses that they were given, in turn. They fetch one span of the map, only for the cluster's name: without that, a resend could run in two clusters.

| Question | Options | Choice |
|---|---|---|
| A node is silent | Cancel its copy after a second, or leave it open and ask the next node too | Leave it open. A cancelled copy is in doubt for good, while an open one may yet be refused or answered. There is at most one at each node. |
| When it counts as silent | This call has waited a second, or the node has replied to nothing for a second | The second. The first would triple the load on a cluster that is only slow. |
| Whether a copy was sent | gRPC gives `UNAVAILABLE` either way | TypeScript sends only on a connection that is ready. Go names the cluster through per-call credentials, which gRPC asks for once it has a connection and before it writes. |
| The end of a call | Send until the timeout | The deadline is 250 ms before it, and the last copy leaves 250 ms before that. So a refusal still arrives, and the caller hears `NotRun`. |
| Go's libraries | gRPC, or `net/http` with our own encoding | gRPC, which applications have already. No module proxy was in reach, so it is built with Debian's 1.33. That is why it uses `Dial` and `WithInsecure`, which later versions keep but deprecate. |

The alternatives were reasoned about, and not built.

## The conformance test

Each client has a driver that takes calls as lines of JSON. One set of tests runs them all at once: every call plain and with TLS, bad input, certificates, scripted refusals, and kills under load.
After an error, the client in the next language repeats the transfer. Plain additions run beside the transfers, since an idempotency key would hide a broken request id.

It found one fault, in the Python client. That resent a refused write until the last millisecond, so now and then `Busy` became `OutcomeUnknown`. It now stops an eighth of the timeout sooner, and 0.5 s at most.

Two bugs were planted in the TypeScript client, once: a new id for each copy, and forgetting a lost copy. The scripted nodes caught each, and so did both runs with kills. Go's race detector found nothing in one run of the whole test.

## Installing

`cargo install --locked --git` was run once. The repository has no `.cargo/config.toml` or toolchain file any more, the profile is in the workspace's manifest, and no build script reads a setting of ours.
All 48 options that the allocator prints were equal in that program and in a checkout's.
It ran the storm at a twentieth of its size, with 273,621 answers checked and none wrong. The machine was too crowded to judge its latency.
