# 38. A node whose store had stalled kept its groups, and every health check passed

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

With its flushes held up, or 28 runs behind with compaction, a node answered nobody for the groups that it led. Nothing was refused, and `status` said healthy.

## Cause

A node's fitness and its replicas' conditions looked only at the log. Requests that had reached an applier waited there for room in the write buffer.

## Fix

The node now gauges its store (`liveness/strain.rs`). From a debt of 24, or once large writes have waited 3 s for one flush, it is *slow*: it hands its groups over, and still votes.
From that debt a leader refuses new data as `BUSY`, so that nodes which are all behind go on serving as fast as they compact. With a full buffer, or after 10 s, the store has stalled:
a leader refuses everything, and the census counts the replicas as `stalled`. With any strain the node's groups count as short of a copy, and `status` and the probes give the cause. The metadata group is never refused.

Requests that reached an applier before the stall was noticed still get their reply only when it ends. A disk that hangs on reads alone is not noticed by this.

## Test

`a_node_whose_store_has_stalled_hands_its_groups_over_and_health_says_so`, `a_leader_whose_store_is_strained_refuses_what_it_could_not_answer`,
`a_group_with_a_copy_in_a_strained_store_is_short_of_it`, `a_store_has_stalled_only_if_one_flush_keeps_its_writers_waiting`, `a_node_whose_store_is_strained_gives_way_but_stays_present`

## Cost

A bulk load on a disk whose flushes take over 3 s causes handovers, and may get `BUSY`. The census has a new field, and a new condition, `stalled`.

## Review

One node's flushes were held up under load, on four nodes. It gave up its groups, all 24 took a write within 0.2 s, and an export ended. A move off that node was not acknowledged within 20 s.
With a second node killed as well, 11 groups answered nothing until the faults ended, and `status` said so: under load, a stalled store soon counts as a fault of its own.
Ten writers on five groups, for 40 s on a crowded machine, caused no handover that sampling every 2 s could see.
All four reproductions held again. Requests that are already at an applier still get no `BUSY`.
