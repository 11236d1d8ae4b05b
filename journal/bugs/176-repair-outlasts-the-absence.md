# 176. The repair of a node went on after it had returned, and was then undone

**Status:** fixed, as to the needless repairs. The failure of `quillmark chaos` that led to them is **not cured**, and is now [bug 221](221-moves-wait-for-laggards.md): see [below](#the-chaos-episode).

**Found by:** `quillmark chaos --seed 3301 --duration 30m` on 670c927, at a load of 300 to 570 on 32 cores.

## How it showed

The run failed after 1,222 s: a minute after `two-failed-mounts`, 835 groups of 1,000 were still moving. Nothing was lost. Its logs are gone, so that this was the cause is not proved.

Staged again, one node of five returned just after it was given up on. It went from 600 replicas down to 293 or fewer, and was then sent copies until it had 576.

## Cause

A node's return stopped new repairs, but not those that had begun. Each copied a group that the node still held, and the rebalancer then copied another to it.

## Fix

The edit that lets the node in calls those repairs off (`placement/recall.rs`). A repair goes on if its group lists an absent disk, if the node is drained or full, or if an operator has asked for that removal.
So a `Move` that joins a repair now pins its source, as any other does.

## Test

`a_node_that_returns_as_its_repair_begins_keeps_its_replicas_and_nothing_is_copied`, `a_removal_that_an_operator_asked_for_outlasts_the_return_of_its_node` and `a_repair_goes_on_while_another_member_is_down`.

On real nodes the same staging left the node all of its 600 replicas. It settled no sooner, since the groups were empty.

The first form of the fix failed seed 12500 of the simulator. The group had already voted the replica out, and that replica, having restarted, waited for a lost disk that only the end of the move would drop.
So no repair is called off while its group lists an absent disk: `a_repair_goes_on_if_the_group_lists_an_absent_disk`. **That includes the node's own interim disk,** so the fix does little after a failed mount.
Seeds 0 to 19,999 then passed.

## The chaos episode

Before the fix, `--seed 3301 --faults two-failed-mounts` failed three runs of three, when held to one or three cores of a machine at a load of 200 to 570.
In one, 282 groups were moving at the limit, and went on to 32 after a restart. In another, about 620 hardly moved under load, while nodes did not answer for seconds, and all ended within 15 s of the load's end.
So those moves were slow and not stuck, and nothing here changes that.
With the first form of the fix, seven such episodes passed at a load of 90 to 560. That run was not held to a few cores, so it is no comparison.

With the fix, on d74bfbd6, the same seed failed alike after 1,314 s, with 142 groups moving. Those moves were slow and not stuck too. Staged again, moves crawled even on nodes that had CPU to spare,
since each waited 5 s for a copy that lagged. That is [bug 221](221-moves-wait-for-laggards.md). Whether it caused the failure on 670c927 cannot be told without the logs.

## Cost

The copies that those repairs had made are thrown away, and a node that keeps coming and going has its repair begun again each time. One edit calls off 2,000 spans at most, and the rest go on.

## Review

With the recall taken out, the first test fails. The other three guard its exceptions: the second fails without the look at the pins, and the last two without the look at the other members.

On five real nodes under writes, a node was killed twenty times and brought back within a second of being given up on. With that came a second restart, another node's restart, a drain, a move off it, or a start on an empty directory.
`cluster wait` succeeded each time, and none of 6,219 acknowledged writes was lost or run twice. The starved run was not repeated.
