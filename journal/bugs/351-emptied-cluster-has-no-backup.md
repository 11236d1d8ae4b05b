# 351. A cluster with history and no keys could not be backed up

**Status:** fixed. The test is `a_cluster_with_history_and_no_keys_is_backed_up`.

**Found by:** a review of the design, and an independent test of backups.

## How it showed

Every backup said that a restore might be filling the cluster.

## Cause

A backup guessed at a restore: it had listed no account, and then read a record. History is records too.

## Fix

The guess is gone. A backup's plan holds the map's count of restores, and each group must be read under that count. See [the design](../136-facts-in-the-map.md).

## Cost

A backup of an empty cluster that 0.3.0 left unfinished cannot be resumed. A new one can be begun.
