# 704. A standing prepare's recovery waits for a group whose only living replica is empty

**Status:** open.

**Found by:** a review, by reading. It has no test.

## How it would show

A group loses a disk, and is given a new replica. It loses its other two disks before that has a copy. A standing prepare whose recovery must ask this group then never ends.
Its account cannot be read, and its group gives no statements or cuts. `cluster intents` does not list it.

## Cause

A recovery passes over a group only if every disk that the map lists for it is destroyed. It cannot pass over one with two destroyed disks, since that may be revived with its outboxes.

## What can be done

Such a cluster has lost a whole group, and needs a backup for it. Until then, the only way to free the account is to declare the empty replica's disk destroyed too.
The fix is for `cluster intents`, which can tell that a group has no copy, to tell the recovery so.
