# 285. The time before an upgrade from 0.2 was answered wrongly

**Status:** fixed. The tests are `the_time_before_an_upgrade_is_too_old_also_after_a_restart_and_a_restore` and `the_time_before_a_restored_backup_of_the_first_format_is_too_old`.

**Found by:** an independent test of transactions and history.

## How it showed

For any time before the upgrade, past values, trial balances and exports gave the values at the upgrade. Statements and the feed left the older writes out. None gave an error.

## Cause

The writes of 0.2 made no changes, and left no cutoff. So an account seemed always to have been as it was.

## Fix

Each node works out from its heads, logs and copies where history begins, and asks the others. It refuses statements, cuts and streams that reach back before that time, and `Now` reports it.
A statement without bounds begins there. A backup carries it. From cluster version 10 on, each node stores it. [139](../139-where-history-begins.md) has the rule, and its limits.

## Cost

Each start decodes the log once more and reads up to 32 MiB, while statements, cuts and the feed wait. The last two also wait up to 2 s after a start for a node that does not answer.
Each request is tested for being a statement. An unbounded statement in an upgraded ledger takes a detour over another thread, and a feed from 0 is refused there.
