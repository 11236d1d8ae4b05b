# 332. Moves in blocks, on a fragmented map

**Status:** in use, in `placement/blocks.rs`. It has run only in the planner's tests.

## The problem

A group that moves alone adds two spans to the map for good, and a map may have five million. So a cluster of 80 million groups refused scattered moves after 52 days at 2,000 an hour, by calculation.
A cluster of up to five million groups never reaches the limit.

## The options

Equal neighbours have always merged. But spans are equal only if their replicas' ids are, and an id names the version of the map that made it.

| Option | Verdict |
|---|---|
| Move the group back | It gets a new id, and merges with nothing. |
| Give it its neighbours' id | Rejected. That is the id of its own removed replica, and safety rests on a removed replica never returning. |
| The rebalancer moves a fragmented run to three new nodes | Not built. It copies all three replicas of every group in the run, in three steps that must keep pace, and undoes the operator's choices. |
| A move takes its whole block along | Chosen. It is one step, and keeps no state. |

From 3.5 million spans on, a move is widened to the aligned block of its group, as far as that is placed alike. There are at most 1.25 million blocks, so moves level the map off under 4.75 million spans.
The price is up to 63 more groups copied for each move, at 80 million groups. A later move that names one of those on its old node is refused, as after any other move.

The map never shrinks. The refusal remains for when the rebalancer's cuts, and blocks whose moves have finished in part, fill the last 250,000 spans.
