# 110. Nobody noticed the death of a node without replicas, and repairs waited for it

**Status:** fixed.

**Found by:** the review of commit 7c70588, as a suspect. A developer then reproduced it.

## How it showed

A node was emptied and stopped, and then another died. Its groups were sent to the first, and stayed on two copies until `--repair-after` had passed a second time.

## Cause

Only neighbours exchange heartbeats, and a node without replicas has none. So it seemed to be running, and as the emptiest node it was the best target.

## Fix

The members of the metadata group watch each node that has no neighbour. When they miss it, it is given up on at once, since it has nothing to keep. It joins again when it returns.

## Test

`no_repair_waits_for_a_node_that_died_while_it_had_no_replica`. On 20 real nodes the empty one was given up on before the second death, and the repair took one round.

## Cost

Up to five links with heartbeats for each empty node. One that is away for 3 s shows as given up until it is back.

## Review

The test fails without the fix. An empty node that restarts is given up on, and so must reach [every running node](82-given-up-on-again-and-again.md) before it gets replicas. Nothing else was found by reading.
