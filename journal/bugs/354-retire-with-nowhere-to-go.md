# 354. `retire` was accepted with nowhere to go, and `cluster wait` did not wait for it

**Status:** fixed. The tests are `a_node_is_not_retired_if_only_a_drained_one_could_take_its_replicas` and `a_retirement_that_the_paused_rebalancer_holds_up_says_so`.

**Found by:** an independent test of the operator's tools.

## How it showed

On four nodes, `retire 4` after `drain 3` never ended, and gave no reason. `cluster wait` exited 0 while node 4 held all its replicas.

## Cause

The check counted a drained node, which takes no replica. `cluster wait` looked only for moves under way.

## Fix

The planner refuses it. A retirement that a later drain or a pause holds up is named by `status`, `retire` and `cluster wait`, with what it waits for. `cluster wait` waits until a retiring node is empty, and `retire` exits 1 if it is called off.

## Cost

`cluster wait` does not end while a retirement is held up. No message is new.
