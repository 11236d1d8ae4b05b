# 331. Clients cache pages of the map

**Status:** in use in the Python client. The Go and TypeScript clients hold no map. The Rust client still holds all of it.

## The problem

Thirty days of scattered moves cut the map of 60 nodes into two million spans. The Python client fetched all of them at the start and after every redirect, and indexed them in one call on its event loop.

## The options

| Option | Verdict |
|---|---|
| Hold a request until its page has come | Rejected. A new client with even traffic needs 1,172 pages at once, and every request would wait in that queue. |
| Send the nodes' deltas to clients | Rejected. Each client would still hold the whole map. |
| Send the request to any node, and fetch the page behind the redirect | Chosen. It is how Redis Cluster's clients learn slots. |

A page is 4,096 groups. A refresh fetches the first page, and up to 32 in which a group was sought in the wrong place. Other pages stay, however old, since a wrong one costs only a redirect.
A map of up to 4,096 spans comes whole, as before.

These figures are of a synthetic map of 2.4 million spans, in one run each on a busy machine.

| | Before | After |
|---|---|---|
| Memory, when connected | 492 MiB | 1 MiB |
| With every page | 492 MiB | 40 MiB, through packed arrays and shared lists of nodes |
| The longest step on the event loop, in CPU time | 2,580 ms | 15 ms |

The Rust client was left alone. `Client::map` promises the whole map, the commands and backups rely on that, and it already spaces its fetches by the map's size.
