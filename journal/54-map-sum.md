# A sum for the map in memory

**Status:** in use.

## The problem

[The map's records have checksums](bugs/95-damaged-metadata.md), but the map in a node's memory had none. By reading, one flipped bit there could do three things.
A replica whose id had changed would remove itself for good. The next edit would store the damaged page under a fresh checksum, on that disk or in the metadata group. And a new node could be sent it.

## The options

| Option | Outcome |
|---|---|
| Hash the whole map for each heartbeat | 35 ms for 400,000 spans, ten times a second. |
| A running sum, compared in heartbeats | It cannot see a flipped bit, which changes no sum. |
| That, and adding the map up anew in the background | A replica would be gone before the next pass. So the part concerned is also proved before each irrevocable step. |
| All that, with a wrong edit settled by the neighbours' vote | Built first. With one of three nodes away the vote is a tie. In the simulator the third then fetched the wrong map, and the two outvoted the right one. |
| **All that, and each edit states the sum that it leads to** | A node that comes to another sum does not store the edit, and fetches the map whole. The vote is left for maps that differ on the disks. |
| End the process on damage | Simplest, but it needs a supervisor, and cannot mend a wrong map on the disk. |

Each leaf of the tree of spans keeps its own sum, so a part can be proved by itself.

| The best of 20, on a crowded AMD EPYC, with 400,000 spans and five nodes | Time |
|---|---|
| One group, before its replica is removed | 2.7 µs |
| The head, before each store | 3.5 µs |
| 16,384 spans, once a second | 1.4 ms |

So the most fragmented map of that size is gone through in 25 s, and a usual one each second. A heartbeat grows by up to 10 bytes. What the sums add to a large edit was not measured.

## What failed

The simulator damages one node's map again and again, among crashes, partitions, writes and moves. Seed 758 of the first 1,500 failed. A flipped flag had made the node's map say that it was given up on.
It stored the next edit, so watched no neighbour, and so heard of none that could replace its map. Now the head is proved before every store, and a node with no helpful neighbour asks any. Then 4,200 seeds passed.

A replica that a damaged map spares must not pass the barrier that confirms its removal. It drops the barrier, which is sent again once the map has been replaced.

## Limits

- Until the damage is found, the node acts on it in whatever can be undone, such as routing and liveness.
- A wrong map that adds up is [held to the sum that its last edit stated](81-unadopted-copies.md#the-map). If version 0.2 made that edit, a node that restarts on such a map acts on it until it is outvoted, leads, or gets the next edit.
- The totals that are derived from the spans, such as each node's load, have no sum.
- A flipped bit may still make a planner panic. The node then starts from its disk.
