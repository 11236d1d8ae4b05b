# A map that has had a year of scattered moves

**Status:** in use. The edit that replaced a node's disk, which is listed below as left, has since been cut into bounded ones (890a29e).

The map is stored and sent in pages of about 100 kB, an edit costs time in proportion to the groups
that it moves, and edits are planned on a thread of their own.

## The problem

A *span* is a run of groups that are placed alike. Moving one group splits a span, and the halves never
merge again, since the new replica has a new id. At 2,000 scattered moves an hour on 4.8 million groups
the map passed 20 MiB, the most that a link carries, on the eleventh day. Version 0.1 put the whole map
in one note to a new node, in one entry of the metadata group every 256 edits, in one record of the log every
128, and in one reply to a client. The thread that sends heartbeats also read every span several times
for each edit.

## Options

| Option | Verdict |
|---|---|
| Keep the map small by moving groups back | Rejected: the cluster may not move replicas unasked. |
| Let a node hold only its own spans | Not built. Any node must answer `GetMap` and redirect, and the map is the tombstone of every replica. |
| Write a whole snapshot in the background now and then | Not built. It needs progress that survives a change of the metadata group's leader, and a sender that keeps old versions. |
| Rewrite one fixed page with each edit | Built. It needs no state but the version. |

## What was built

**Pages.** A map is a *head* (nodes, bootstrap and metadata group) and up to 2,048 pages, each named by the first
hash of its range. The head records how hashes are divided among groups (`placement/partitioning.rs`).
A delta states results, so pages of different versions become one map when the deltas since the oldest are
replayed (`placement/pages.rs`). That one fact serves three purposes:

- **The disk and the metadata group** get the delta and one piece with each edit, in turn, and drop the deltas
  that are a whole round old (`coordinator/records.rs`). The metadata group's snapshot is thus made of small values.
- **A new or lagging node** asks for a few pages at a time, and each answer begins with the deltas since the
  last. The source keeps no state, and any other can take over (`coordinator/transfer.rs`). The result is
  written beside the old map in small batches, and the last batch switches to it.
- Even a map of two groups has two pages, so **every seed of the simulator** takes these paths.

**A tree and a census.** The spans are in a B-tree that versions share. Totals for each node and each pair of
nodes are kept by the edits, so finding a node's neighbours or choosing a move's target reads no settled span.

**Nothing long on the control thread.** Planning, which may still read every span, is an `Action::Compute`.
A change of liveness is matched against the map 32,768 spans at a time (`coordinator/scan.rs`).

**Clients** may give `GetMap` a `start` and `max_spans`. The whole map
exceeds gRPC's default limit of 4 MiB once there are about 250,000 spans, which at this rate is the third day. A client that knew nothing of pages could then not start.
Compression would not help, since the limit applies afterwards. So for a while an empty request was answered with a map that fitted, in which short spans had joined their
longer neighbours. That was [a wrong answer](bugs/33-approximate-map.md), and it now gets the exact map or an error. The Rust client asks for pages, and the
larger the map is the longer it waits between refreshes. Its test fetches 4.8 million spans from a scripted node.

## The year

`cargo run --release -p quillmark-placement --example year 365 FILE`, built without link-time optimisation.
Sixty nodes, 4.8 million groups, 2,000 random groups moved each hour. To save time, the days that are not shown
have their 48,000 moves in one wave. An edit's time is that of applying it, comparing the two maps and encoding one
page. This is one run, by the wall clock, on a machine with up to 80 runnable threads on 32 cores.
The figures are also in [journal/data/map-year.csv](data/map-year.csv).

| Day | Spans | Whole map | Largest page | Largest delta | An edit of 2,000 groups: median, slowest |
|---|---|---|---|---|---|
| 1 | 95,363 | 2 MB | 3 kB | 29 kB | 11, 14 ms |
| 11 | 950,577 | 21 MB | 21 kB | 32 kB | 23, 33 ms |
| 30 | 2,169,551 | 48 MB | 45 kB | 40 kB | 36, 45 ms |
| 90 | 4,010,534 | 93 MB | 85 kB | 53 kB | 39, 53 ms |
| 180 | 4,670,698 | 118 MB | 106 kB | 61 kB | 36, 55 ms |
| 365 | 4,796,773 | 133 MB | 118 kB | 66 kB | 32, 44 ms |

The map is bounded by one span for each group. Heartbeats are due every 100 ms, and a node is suspected after 500.

`AGED_MAP=FILE cargo test --release -p quillmark-coordinator --lib aged_map -- --nocapture` has a whole
coordinator with an empty disk fetch such a map while it is edited, with no delay in the network, and then follow 24 edits.

| Map | Fetched and stored in | Largest note or store | Slowest event: fetching, following | Read back at a start |
|---|---|---|---|---|
| Day 30 | 2.4 s | 147 kB | 47 ms, 56 ms | 1.3 s |
| Day 365 | 7.4 s | 355 kB | 143 ms, 78 ms | 4.0 s |
| Day 365, again | 7.3 s | 355 kB | 120 ms, 75 ms | 3.6 s |

## What went wrong

The first order of turns rewrote the head before the first page had ever been written, since no edit makes
version 1. The simulator found it at its ninth seed, as a node that could not read its own map.

## What is left

- **Replacing a node's disk is one edit of all its spans.** On day 365 its delta has 7.4 MB, and applying it took 670 and
  659 ms, which is long enough to be suspected. On day 30 it took 120 ms. A `Move` of tens of thousands of scattered
  groups in one call is as large. The cure is to let the rebalancer rebuild a few thousand spans at a step.
- **Memory.** Every node holds every span. The year's run peaked at 950 MB, counting the copy that it saved.
  A larger cluster that moved as much per group would need
  a packed form, or nodes that hold only their own spans.
- While a restarted node awaits its neighbours' word, and when a node's record changes, each new view still
  reads the node's spans at one go, which took 66 and 72 ms on day 365.
- No running cluster has held a year's map. The parts were timed separately, as above.
