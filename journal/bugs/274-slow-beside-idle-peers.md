# 274. A node stayed `slow` beside idle peers whose disks had become just as slow

**Status:** fixed.

**Found by** running `a_large_group_moves_and_its_disk_space_comes_back` many times on a saturated disk, after the fix of [bug 271](271-snapshot-rereads-the-copy.md).

## How it showed

In 2 of 36 runs the move ended, but the new member did not lead within 55 s. The nodes' health was not recorded in those, so this bug is only their likely cause. In a run that passed, that node counted as `slow` for about 20 s, though all four shared one disk.

It was then staged on four real nodes. One was given syncs of 500 ms and a group, and once writes had ended, the other three were given the same syncs. In 3 of 3 runs it did not lead within 55 s. Other members led meanwhile, and no answer was wrong.

## Cause

A disk is slow if its syncs take three times its peers' median, so that none gives way if all are slow. A slow node keeps syncing, to see when it has recovered. But an idle peer made no syncs, and went on reporting those from before the trouble.

## Fix

A node also keeps timing its syncs while a peer says that it is slow, and that peer's syncs take over three times its own (`liveness/monitor.rs`).

## Test

`a_disk_does_not_stay_slow_beside_an_idle_one_that_has_become_as_slow` fails without the fix. With the fix, the staged node led in 3 of 3 runs.

## Cost

While a node's disk is slow, each of its faster neighbours makes up to ten more empty syncs a second.

## Review

A tester staged it on three real nodes, once with each build. With one disk slow, the other two made about 8 syncs a second. Once all were as slow, that node led its share again, which it did not without the fix.
After the disks had recovered, no node made any sync. The new test has no clock, and passed 20 runs of 20.
