# Leaderships follow zones and load

**Status:** in use.

## The problem

Leaders were evened out by count alone. With one zone of three 30 ms away, that zone led a third of the groups, and p99 was 64 to 102 ms.
Five hot groups on one node of six shared its bandwidth for ever, and got 39 to 41% of what they got when spread.

A leader already hands over to the first willing replica in the map's order. So both cures only edit that order. They copy no data, and the replica's rules are unchanged.

## Leader zones

| Option | Verdict |
|---|---|
| A list of zones in the map, by which the rebalancer reorders groups | Chosen. Elections, handovers and clients all read that one order. |
| A setting in `cluster.toml` | Not built. Files can disagree, and a change would need a rolling restart. |
| One zone only | Not built. It would lead everything, and half its groups would fail over to the distant zone. |
| Measure distance | Not built. Nodes do not know where the clients that matter are, and a slow network would move leaders. |

Version 0.2 stored the rebalancer's state as two flags, in the middle of the map and of each delta. The first flag's byte is now a tag, whose third value brings the zones.
So a map without leader zones has the same bytes and sum as before.

Six nodes held 6,000 groups, at 300 writes a second, on a crowded machine. These are the p99 in ms of two runs:

| No delay | One zone 30 ms away | The 10 s after naming the other two | Afterwards |
|---|---|---|---|
| 3.8, 2.3 | 72, 64 | 7.6, 4.1 | 7.5, 2.8 |

The delay itself caused no handover. The command took 1.4 s and 2,000 handovers, which is the least possible.

## Hot groups

Each node measures what share of its hot bandwidth each group has booked, over five samples of a second. While it has hot groups it tells the metadata group's leader.
If they took 90% in every sample, that leader asks their other nodes. Silence is never taken for room, and a cluster without hot groups sends nothing.

| Rule | What came of it |
|---|---|
| Shares alone: the taker must have room | The simulator shows handovers when governors swing, and the property test finds steps that make no progress. A throttled group's share says little of what it will take next. |
| Counts alone: the taker must lead two hot groups fewer | The simulator shows handovers between nodes that are all overloaded, which gain nothing. |
| Both | Chosen. The sum of the squared counts falls with each edit, so it ends while the same groups are hot. |

Two more rules keep it still. A node whose report disagrees with the map neither gives nor takes, which rests both ends of a handover for 5 s with no timer.
And evening out passes over hot groups, or it could hand one back.

Five groups on one node of six were offered 12,000 writes a second, with `--hot-bandwidth=2`. They used to be served 4,776 and 4,578.
In the last 10 s of 70 they are now served 12,011 and 11,936, after one edit and four handovers in each run. Quiet p99 was 7.1 and 4.5 ms.

## What is left

- A node with two large hot groups gives none to a node with one small one. That is the price of counting.
- Only the bandwidth for hot groups counts as load. If something else holds them back first, they stay. No run has tried the default bandwidth at its full size.
- A governor that cuts the bandwidth, for whatever reason, can cause the one spreading of groups that were unevenly placed and used to fit.
- Each group that is spread adds up to two spans to the map, and they stay.
- After `--anywhere`, the former leader zones are still second in many groups, so they take more than their share at a failover.
