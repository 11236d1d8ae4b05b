# 482. During an upgrade, a deleting transaction blocked its group on full followers

**Status:** fixed. The test is `a_full_disk_takes_no_intent_until_the_cluster_is_upgraded`.

**Found by:** an independent test of the fix of [bug 411](411-transaction-of-deletes-on-a-full-disk.md), before it was released.

## How it showed

Two full followers ran 0.3.0, and their leader the new build. After 24 transactions had each tried to delete 5 MB, 17 accounts answered every read with `EXPIRED`.

## Cause

The leader let the intents in, whatever the cluster version. 0.3.0 lacks the rules that let a full disk take and end them.

## Fix

A full disk takes a transaction that only deletes from cluster version 10 on.

## Cost

Until `cluster upgrade` it gets `BUSY`, as in 0.3.0.
