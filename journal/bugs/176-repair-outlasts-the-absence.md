# 176. The repair of a node went on after it had returned, and was then undone

**Status:** fixed. The chaos run that led to it can still fail on a starved machine: see below.

**Found by:** `quillmark chaos --seed 3301 --duration 30m` on 670c927, at a load of 300 to 570 on 32 cores.

## How it showed

The run failed after 1,222 s: a minute after `two-failed-mounts`, 835 groups of 1,000 were still moving. Nothing was lost. Its logs are gone, so that this was the cause is not proved.

Staged again, one node of five returned just after it was given up on. It went from 600 replicas down to 293 or fewer, and was then sent copies until it had 576.

## Cause

A node's return stopped new repairs, but not those that had begun. Each copied a group that the node still held, and the rebalancer then copied another to it.

## Fix

The edit that lets the node in calls those repairs off (`placement/recall.rs`). A repair goes on if another member of its group is away, if the node is drained or full, or if an operator has asked for that removal.
So a `Move` that joins a repair now pins its source, as any other does.

## Test

`a_node_that_returns_as_its_repair_begins_keeps_its_replicas_and_nothing_is_copied`, `a_removal_that_an_operator_asked_for_outlasts_the_return_of_its_node` and `a_repair_goes_on_while_another_member_is_down`.

RESULTS176

## Cost

The copies that those repairs had made are thrown away, and a node that keeps coming and going has its repair begun again each time. One edit calls off 2,000 spans at most, and the rest go on.
