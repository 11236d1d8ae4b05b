# 169. A confirmed backup could be hidden by another cluster's that ran beside it

**Status:** fixed.

**Found by** a developer, by reading what [bug 138](138-abandoned-heir.md) had left. It was then reproduced on real processes.

## How it showed

A backup was restored as a drill, and the real cluster took another write. Both were then backed up at once, and both commands succeeded. `restore` gave the drill's ledger, without that write.
The real backup was still there, for whoever knew to ask for it by `--id`.

## Cause

Each command asked whose series it was, then checked every part of its backup, and only then wrote its manifest. Two could both be between the first step and the last.

## Fix

Once its manifest is written, a backup looks for a later one that another cluster has begun, and fails if there is one. The later one already looked for the earlier's manifest after writing its own plan.
Each writes before it looks, so at least one sees the other (`backup/succession.rs`). A confirmed backup can now be followed only by its own cluster's, or by that of a cluster which has since been restored or named as an heir.

## Test

`a_confirmed_backup_is_not_hidden_by_that_of_a_drill_which_ran_beside_it`, on real processes. It fails without the fix.

## Cost

One more listing of the series for each backup. Of two that overlap, both may fail, and the one that fails last leaves a complete backup that was never confirmed. No format changes.

## Review

A real cluster and a drill were backed up at once 472 times, with two to four commands, some of them `--full` or resumed. Never did both succeed, and the winner's next backup always did.
In 97 races neither won. After half of those the real cluster's next backup was refused too, as the drill's was then the latest complete one.
