# 636. A copy from version 0.2 whose values were only in the log was deleted, and not shelved

**Status:** fixed. The test is `so_does_one_that_missed_the_upgrade_and_has_its_values_only_in_the_log`.

**Found by:** [the final checks of 0.3.1](../checks/final-checks-0.3.1.md), on real nodes.

## How it showed

A node was away during the upgrade, and its replicas were rebuilt elsewhere. On its return it shelved nothing of the groups that it had never flushed. Live data was right, but a spare copy was lost.

## Cause

The map removes a replica before its log is applied, and a copy with an empty head is not worth shelving.

## Fix

Before a copy without a receipt is removed or replaced, the committed entries of version 0.2 in its log are applied to it (`replica/member/drafting.rs`). No second copy agrees on them, since nothing is served from a shelved one.

## Cost

None for a copy that has a receipt. If the node crashes before its state store has flushed those entries, the spare copy is still lost.
