# 423. In a rolling upgrade, no backup succeeded while the upgraded node was cut off

**Status:** fixed. The test is `a_cluster_of_the_last_release_rolls_forward_and_back_under_payments_a_feed_and_faults`.

**Found by:** an independent test of backups and upgrades.

## How it showed

With one new node paused among three of 0.3.0, `backup` said for 80 s that the metadata group could not be reached.

## Cause

Since the fix of bug 298, a backup has its settings confirmed, which only a new node can do. It went by the old nodes only if no new one had failed.

## Fix

If no node confirms them and some node is old, the command takes the newest map that most nodes show. It took the first node's before, which could be stale.

## Cost

The command waits up to 7 s longer for a silent new node. As in 0.3.0, it may also wait out its own timeout for a node that has only just been paused: 40 s against 37 with `--timeout 30s`.
