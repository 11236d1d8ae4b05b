# 370. One node's fault failed `/healthz` on all nodes

**Status:** fixed. The test is `the_probes_do_not_repeat_the_verdict_of_a_node_that_cannot_ask_all_others`.

**Found by:** an independent test of the operator's tools.

## How it showed

Node 1 could not call the others' client ports. Every node reported a total outage, while every group paid.

## Cause

Every node took the survey of the lowest that answered, whatever that one could see.

## Fix

Unless that survey is healthy, a node asks the next two as well, and surveys for itself if none of them reached it. It takes the best. [The design](../141-verdicts.md) has the options.

## Cost

A cluster that is not healthy makes three surveys where it made one. A census still takes at most a tenth of a core.
