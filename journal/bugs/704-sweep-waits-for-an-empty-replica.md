# 704. A standing prepare's recovery waits for a group whose only living replica is empty

**Status:** fixed before any release had it.

**Found by:** a review, by reading.

## How it would have shown

A group loses a disk, and is given a new replica. It loses its other two disks before that has a copy. A standing prepare whose recovery must ask this group then never ends.
Its account cannot be read, and its group gives no statements or cuts. `cluster intents` does not list it.

## Cause

A recovery passed over a group only if every disk that the map listed for it was destroyed. It cannot pass over one with two destroyed disks, since that may be revived with its outboxes.

## Fix

If such a group does not answer, the recovery asks each of its other replicas whether it is empty. It passes over the group if all say so while the map lists the same ones. `cluster intents` judges a group in the same way.

## Test

`a_recovery_passes_over_a_payer_whose_only_living_replica_is_empty`.

## Cost

None.
