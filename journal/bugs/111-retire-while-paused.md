# 111. `cluster retire` waited for ever, without saying why, while the rebalancer was paused

**Status:** fixed.

**Found by:** the review of commit 7c70588, as a suspect. A developer then reproduced it.

## How it showed

After `cluster pause-rebalancer`, the command printed that the node held its replicas, and never ended.

## Cause

A pause stops retirements by design, and the command did not look for one.

## Fix

It exits 1, and says how to go on and how to call the retirement off, which stays recorded. If the node does not answer, a repair will empty it, so the command waits and names the pause.

## Test

`a_retirement_that_the_paused_rebalancer_holds_up_says_so`.

## Cost

None.

## Review

Read, and its test rerun. Nothing was found.

A later tester, on seven real nodes, paused the rebalancer before a retirement and in the middle of one, and retired a dead node, one that came back, and one that was cut off from its peers only.
The command never hung, and no key changed. For the last of those it exits 1 and blames the pause, though a repair then empties the node all the same.
