# 51. When the network returned, the cluster gave up on running nodes

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

The whole network was down for longer than `--repair-after`. On its return the cluster gave up on 19 of 21 nodes, moved their groups, and was unavailable a second time.

## Cause

The placement driver acted at the first look at which most reports said "overdue". Links return one by one, reports from the outage still counted, an old report could overtake the all-clear, and the all-clear was sent only once.

## Fix

- A node has one report under way at a time, and repeats it until it is answered. A member records it whether or not it yet knows that it leads, and never in place of a later one.
- A leader that had missed most of its neighbours draws no conclusions for 2 s once they begin to return.
- It gives up only on a node that it has found down, without a break, for longer than a report lives.

## Test

`no_node_is_fenced_or_given_up_on_when_the_network_returns_link_by_link` fails without the fix.
The staging with 21 real processes held in three runs of three.

## Cost

A repair begins no sooner than about 6 s after a death, or 4 s after a change of the metadata group's leader. After an outage, a node that stays dead is fenced up to 2 s later.

## Review

A second reader read the change and reran the staging with 21 processes, which held. The partial cuts that were tried against [bug 41](41-fence-stops-a-majority.md#review) ran this code too.

A later tester cut every link among nine real nodes for 12 s, under load and with a `--repair-after` of 8 s, and gave them back in random order, at once or over up to 3 s.
In five such outages no node was given up on, and the cluster was healthy within seconds. No answer was wrong.
