# 550. A resent write ran twice after a second restore

**Status:** fixed. The test is `nor_does_it_if_the_restored_cluster_is_backed_up_and_restored_in_turn`.

**Found by:** an independent test of the latest fixes.

## How it showed

Writes were backed up and restored with `--no-wait`. That cluster was backed up and restored in turn, and the writes were resent, all within their deadlines. They ran again.

## Cause

The fix of bug 519 keeps the deadline of restored writes in the map. A backup took deadlines only from groups.

## Fix

A node raises the deadline that it gives with each group of a cut to the map's. For a group that has had no write it does so only until 65 s after that deadline, so that later backups still leave such groups out.

## Cost

A backup in the two minutes after a restore may list every group.
