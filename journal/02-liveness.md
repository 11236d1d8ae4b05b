# Liveness without ticks

**Status:** in use. No group is ticked. Nodes exchange heartbeats, and a paced sweep tells the groups that a change concerns. The map has since moved [into pages](25-map-in-pages.md), and its planner to a thread of its own.

**The problem.** Ticking 240,000 replicas every 100 ms is 2.4 million ticks a second. Without ticks, nothing
corrects a replica that has missed a change, so something must tell each one, and tell it gently.

## Options

These were weighed by arithmetic. Only the last was built here.

| Option | Cost on an idle node | Why not |
|---|---|---|
| Tick every group | 2.4 million ticks a second | It is one of the three failures to design out |
| Tick, but sleep after a timeout | None once asleep | A group is written every 12 s, so nearly every write would wake it |
| Report to a central detector | Little | The metadata group's load would grow with the cluster, and failover would need it |
| Heartbeats between neighbours, and paced reviews (3706723, 4c4e86b) | 10 wake-ups a second, plus the heartbeats received | Chosen |

## The details that matter

- **Present** means heard both ways, in an admitted boot, with a log that has waited under 700 ms. A peer says in
  each heartbeat whether it hears us, so a one-way cut is seen by both sides after the same 500 ms.
- After a reset connection, only an answer to a later heartbeat counts. One that was already queued does not.
- A node that finds a gap in its own running discounts it. For 500 ms it also overlooks peers that say they no
  longer hear it, since that is exactly what its queue is full of.
- A disk is **slow** after 2 s above both 8 ms and three times its peers' median, and stays so for 20 s after the
  last such spell. Giving up leaderships makes a disk look better, so a short memory would flap.
- Which groups to review is not worked out per kind of event. The old and new views are **compared**, span by span,
  so a new kind of event cannot be forgotten. The tests check this by brute force: every group whose answers changed
  must be reviewed afterwards. Leaving out one clause of the comparison fails 20 of 21 cluster tests.
- Groups owed a review are a set of ranges, with a hand that only moves forwards. Flapping adds no work beyond the set,
  and cannot starve the high groups. The pace is 25,000 a second, and 4,000 for groups that start a move.
- A starting node holds its first sweep until its neighbours are present, for 2 s at most. Otherwise a neighbour that is
  a few milliseconds late would be voted out of its groups.
- Missing neighbours are reported to the metadata group only while there are any. A node is given up on by most of its live
  neighbours, never by one.

## Measured

One run each at 3b746b7, in the tests' harness at a larger size. Times on the network are simulated, at 0.2 to 0.5 ms a
note and 1 ms a sync, **with no limit on bandwidth**. Times of calls are real, on a machine with a load average near 100.

| | |
|---|---|
| Bootstrapping 2,000 nodes, simulated | 510 ms; the map is 585 kB |
| An edit reaching all 2,000, simulated | within the first step of 10 ms |
| Longest call during that bootstrap; while idle; during the edit | 224 ms; 1.8 ms; 2.4 ms |
| Longest call while 2,000 scattered groups of 400,000 moved (4,057 spans, 6 edits) | 2.6 ms |
| Reviews on one of 5 nodes after another was killed | 119,980 |
| A turn's questions to the view: assignment, own replica, vouched, three presences | 152 ns |

The heartbeats share a thread with the planner and with decoding maps. The 224 ms came while there were no groups to
lose, but a whole map of that size fetched by a running node deserves watching: suspicion begins at 500 ms.

## Wrong guesses

- The metadata group's whole map began as one value. A reply holds 1 MiB and a snapshot's frame 2 MiB, and a map can outgrow
  both, so it is kept in pieces (3b746b7).
- A pause was first discounted in full. A node that always ran 250 ms late would then never have suspected anyone.
