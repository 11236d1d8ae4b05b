# 379. A retirement went past a shelved copy while its node restarted

**Status:** fixed. The test is `a_retirement_goes_on_waiting_while_the_node_with_the_shelved_copy_restarts`.

**Found by:** that test, which failed in 3 runs of 7 on a crowded machine.

## How it showed

The group moved off the retiring node during its restart, after which the shelved copy could not be exported.

## Cause

The sender asks the retiring node whether it has shelved a copy, and took no answer for none.

## Fix

In a cluster from 0.2, the move waits for an answer until that node is given up on, or its disk is destroyed.

## Cost

There, a node that dies while it is being retired holds its moves up for `--repair-after`.
